# The address that clients are configured with.
apiVersion: v1
kind: Service
metadata:
  name: lakeseek
spec:
  selector: { app.kubernetes.io/name: lakeseek }
  ports:
    - { name: https, port: 7480, targetPort: https }
---
# Names each pod. Nodes build the first index together, before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: lakeseek-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: lakeseek }
  ports:
    - { name: https, port: 7480, targetPort: https }
    - { name: rpc, port: 7481, targetPort: rpc }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lakeseek
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: lakeseek }
  ingress:
    - ports: [{ port: https }]
    - ports: [{ port: rpc }]
      from:
        - podSelector:
            matchLabels: { app.kubernetes.io/name: lakeseek }
