# One zone's nodes. Apply it for each of three zones, with the zone and the image filled in, as docs/operating/kubernetes.md shows.
#
# - No pod restarts when you apply a change (OnDelete), since only `paddock node can-stop` knows when one may.
# - /dev/shm belongs to the pod, so a node whose container has crashed can prove that its disk is current.
# - Service links are off, because Paddock reads flags from variables that begin with PADDOCK_.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: coordinator-@ZONE@, namespace: paddock}
spec:
  replicas: 1
  serviceName: nodes
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: paddock, role: coordinator, zone: "@ZONE@"}
  template:
    metadata:
      labels: {app: paddock, role: coordinator, zone: "@ZONE@"}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: "@ZONE@"}
      terminationGracePeriodSeconds: 60
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: coordinator
          image: "@IMAGE@"
          args:
            - coordinator
            - --name=$(POD)
            - --domain=@ZONE@/$(HOST)
            - --dir=/var/lib/paddock/coordinator
            - --secret-file=/etc/paddock/secret
            - --peer-advertise=$(IP):7200
            - --metrics-listen=:7290
          envFrom: [{configMapRef: {name: seeds}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports: [{name: metrics, containerPort: 7290}]
          startupProbe: {httpGet: {path: /metrics, port: 7290}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 1800}
          livenessProbe: {httpGet: {path: /metrics, port: 7290}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {tcpSocket: {port: 7200}, periodSeconds: 2, timeoutSeconds: 2}
          resources:
            requests: {cpu: 250m, memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/paddock}
            - {name: secret, mountPath: /etc/paddock, readOnly: true}
            - {name: shm, mountPath: /dev/shm}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: secret, secret: {secretName: cluster}}
        - {name: shm, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store-@ZONE@, namespace: paddock}
spec:
  replicas: 1
  serviceName: nodes
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: paddock, role: store, zone: "@ZONE@"}
  template:
    metadata:
      labels: {app: paddock, role: store, zone: "@ZONE@"}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: "@ZONE@"}
      terminationGracePeriodSeconds: 60
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: store
          image: "@IMAGE@"
          args:
            - store
            - --name=$(POD)
            - --domain=@ZONE@/$(HOST)
            - --dir=/var/lib/paddock/store
            - --secret-file=/etc/paddock/secret
            - --peer-advertise=$(IP):7300
            - --metrics-listen=:7390
          envFrom: [{configMapRef: {name: seeds}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports: [{name: metrics, containerPort: 7390}]
          startupProbe: {httpGet: {path: /metrics, port: 7390}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 1800}
          livenessProbe: {httpGet: {path: /metrics, port: 7390}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {tcpSocket: {port: 7300}, periodSeconds: 2, timeoutSeconds: 2}
          resources:
            requests: {cpu: 1, memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/paddock}
            - {name: secret, mountPath: /etc/paddock, readOnly: true}
            - {name: shm, mountPath: /dev/shm}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: secret, secret: {secretName: cluster}}
        - {name: shm, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker-@ZONE@, namespace: paddock}
spec:
  replicas: 2
  serviceName: nodes
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: paddock, role: worker, zone: "@ZONE@"}
  template:
    metadata:
      labels: {app: paddock, role: worker, zone: "@ZONE@"}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: "@ZONE@"}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: paddock, role: worker}
      terminationGracePeriodSeconds: 60
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: worker
          image: "@IMAGE@"
          args:
            - worker
            - --name=$(POD)
            - --domain=@ZONE@/$(HOST)
            - --dir=/var/lib/paddock/worker
            - --secret-file=/etc/paddock/secret
            - --peer-advertise=$(IP):7500
            - --memory=4GiB
          envFrom: [{configMapRef: {name: seeds}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports: [{name: http, containerPort: 7400}]
          startupProbe: {httpGet: {path: /healthz, port: 7400}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 1800}
          livenessProbe: {httpGet: {path: /healthz, port: 7400}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7400}, periodSeconds: 2, timeoutSeconds: 2}
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/paddock}
            - {name: secret, mountPath: /etc/paddock, readOnly: true}
            - {name: shm, mountPath: /dev/shm}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: secret, secret: {secretName: cluster}}
        - {name: shm, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
