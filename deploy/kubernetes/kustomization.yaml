# See docs/operate/deployment.md. Change the settings here, and the sizes in servers.yaml.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: embank
resources: [service.yaml, coordinators.yaml, servers.yaml]
# components: [zones] # To outlive a whole zone.

images:
  - name: embank
    newName: embank # Where you pushed deploy/Dockerfile's image.
    newTag: 0.6.0

configMapGenerator:
  - name: embank
    literals:
      # Three members, or five for a cluster that tolerates two losses.
      - EMBANK_ETCD=https://etcd.etcd.svc:2379
      # Where servers may write, and so where the workers' token may save.
      - EMBANK_CHECKPOINT_ROOT=s3://models
      # These two count only for `embank init`. Run that once by hand, and never from a Job or a hook.
      - EMBANK_SERVERS=4
      - EMBANK_SHARDS=32
      # So does this, with which any two machines may be lost. It is the default on twelve machines or more. Then run five
      # servers or more and an etcd of five, and keep the trainers' `--timeout` above a restart of a server.
      # - EMBANK_TOLERATE=2
      - EMBANK_COORDINATOR=coordinator-0.nodes.embank.svc:7400,coordinator-1.nodes.embank.svc:7400,coordinator-2.nodes.embank.svc:7400
      - EMBANK_LISTEN=0.0.0.0:7400
      - EMBANK_METRICS_LISTEN=0.0.0.0:7410
      # The files of the secret `embank`.
      - EMBANK_TOKEN_FILE=/etc/embank/operator-token
      - EMBANK_WORKER_TOKEN_FILE=/etc/embank/worker-token
      - EMBANK_READER_TOKEN_FILE=/etc/embank/reader-token
      - EMBANK_TLS_CA=/etc/embank/ca.pem
      - EMBANK_TLS_CERT=/etc/embank/node.pem
      - EMBANK_TLS_KEY=/etc/embank/node.key
      # The files of the secret `embank-etcd`, which only coordinators mount.
      - EMBANK_ETCD_CA=/etc/embank-etcd/ca.crt
      - EMBANK_ETCD_CERT=/etc/embank-etcd/tls.crt
      - EMBANK_ETCD_KEY=/etc/embank-etcd/tls.key
