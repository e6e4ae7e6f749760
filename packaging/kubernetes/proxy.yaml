# The proxies, which applications reach at http://proxy.paddock:7100. Fill in the image, as docs/operating/kubernetes.md shows.
apiVersion: apps/v1
kind: Deployment
metadata: {name: proxy, namespace: paddock}
spec:
  replicas: 3
  selector:
    matchLabels: {app: paddock-proxy}
  template:
    metadata:
      labels: {app: paddock-proxy}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: paddock-proxy}
      terminationGracePeriodSeconds: 180
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: proxy
          image: "@IMAGE@"
          args: [proxy, "--url=http://workers:7400", "--listen=:7100", "--metrics-listen=:7190"]
          envFrom: [{secretRef: {name: proxy}}] # PADDOCK_PROXY_TOKEN
          ports: [{name: http, containerPort: 7100}, {name: metrics, containerPort: 7190}]
          livenessProbe: {httpGet: {path: /healthz, port: 7100}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7100}, periodSeconds: 2, timeoutSeconds: 2}
          # The Service must drop a proxy before it stops. Within a minute of that, @libsql/client moves its busy WebSockets to the others.
          lifecycle: {preStop: {sleep: {seconds: 75}}}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: tmp, mountPath: /tmp}]
      volumes: [{name: tmp, emptyDir: {}}]
---
apiVersion: v1
kind: Service
metadata: {name: proxy, namespace: paddock}
spec:
  selector: {app: paddock-proxy}
  trafficDistribution: PreferClose
  ports: [{name: http, port: 7100}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: proxies, namespace: paddock}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: paddock-proxy}
