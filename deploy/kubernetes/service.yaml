# Gives each pod its name, POD.rowlock.NAMESPACE.svc. It balances nothing: a Go client goes straight to each owner,
# and a caller of the public API must stay with one node.
apiVersion: v1
kind: Service
metadata:
  name: rowlock
  labels: {app.kubernetes.io/name: rowlock}
spec:
  clusterIP: None
  # A node becomes ready only after others have reached it, and must stay in reach while it hands over its shards.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: rowlock}
  ports:
    - {name: locks, port: 7400}
    - {name: https, port: 7401}
