# What the three zones share. docs/operating/kubernetes.md says how to use these files.
apiVersion: v1
kind: Namespace
metadata:
  name: paddock
  labels: {pod-security.kubernetes.io/enforce: restricted}
---
# This gives each node the name POD.nodes. Nodes must find each other before they can be ready.
apiVersion: v1
kind: Service
metadata: {name: nodes, namespace: paddock}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: paddock}
---
# The proxies begin here, and learn each worker's own address from the answers.
apiVersion: v1
kind: Service
metadata: {name: workers, namespace: paddock}
spec:
  selector: {app: paddock, role: worker}
  ports: [{name: http, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: workers, namespace: paddock}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: paddock, role: worker}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: stores, namespace: paddock}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: paddock, role: store}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinators, namespace: paddock}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: paddock, role: coordinator}
