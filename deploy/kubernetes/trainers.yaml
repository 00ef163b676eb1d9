# A training job, which is no part of the cluster: copy it, and apply it with `kubectl -n embank apply -f`.
# Each pod is one host. Its trainers share a cache, so they must be in one container.
apiVersion: v1
kind: Service
metadata:
  name: trainers
spec:
  clusterIP: None
  # The hosts find each other before they are ready.
  publishNotReadyAddresses: true
  selector: {batch.kubernetes.io/job-name: trainers}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: trainers
spec:
  # The number of hosts, here and in --nnodes.
  completions: 4
  parallelism: 4
  completionMode: Indexed
  # A lost host's pod is replaced, and the others' torchrun starts them again from the last save.
  backoffLimit: 100
  podReplacementPolicy: Failed
  template:
    spec:
      subdomain: trainers
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      # After SIGTERM, time to send the gradients that the cache holds.
      terminationGracePeriodSeconds: 120
      containers:
        - name: trainer
          image: trainer # Yours, with PyTorch, the embank wheel and your script.
          command:
            - torchrun
            - --nnodes=4
            - --nproc-per-node=gpu
            - --max-restarts=100
            - --rdzv-backend=c10d
            - --rdzv-endpoint=trainers-0.trainers:29400
            - --rdzv-id=trainers
            - train.py
            - coordinator-0.nodes.embank.svc:7400,coordinator-1.nodes.embank.svc:7400,coordinator-2.nodes.embank.svc:7400
            # Pass it to embank.connect. It must outlast the loading of an archive: see docs/operate/deployment.md.
            - --timeout=900
          envFrom: [{secretRef: {name: embank-s3, optional: true}}]
          env:
            - {name: EMBANK_TLS_CA, value: /etc/embank/ca.pem}
            - {name: EMBANK_TOKEN_FILE, value: /etc/embank/worker-token}
            # Otherwise torchrun kills the trainers 30 s into the grace period.
            - {name: TORCH_ELASTIC_SHUTDOWN_TIMEOUT, value: "115"}
            # Without this, a replaced host cannot join.
            - {name: TORCH_DISABLE_SHARE_RDZV_TCP_STORE, value: "1"}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          # The cache needs cores and memory beside the trainers. A CPU limit would stall every host: set none.
          resources: {requests: {cpu: "32", memory: 128Gi}, limits: {memory: 128Gi, nvidia.com/gpu: 8}}
          volumeMounts:
            - {name: credentials, mountPath: /etc/embank, readOnly: true}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        # Only what a trainer needs. A job that rolls its tables back takes `operator-token` instead.
        - name: credentials
          secret: {secretName: embank, items: [{key: ca.pem, path: ca.pem}, {key: worker-token, path: worker-token}]}
        # For NCCL and the data loaders.
        - {name: shm, emptyDir: {medium: Memory}}
