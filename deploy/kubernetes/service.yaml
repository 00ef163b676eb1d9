# Gives every pod a name, POD.nodes.embank.svc. Nothing goes through a load balancer.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # A server becomes ready by copying from its peers, so they must find it before that.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: embank}
  ports:
    - {name: embank, port: 7400}
    - {name: metrics, port: 7410}
