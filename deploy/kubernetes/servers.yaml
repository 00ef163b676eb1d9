# One server on each machine, so that a shard's copies never share one. Drain before scaling down.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: server
spec:
  replicas: 4
  serviceName: nodes
  # In order, a cold start would wait for ever: the first server cannot be ready without its peers.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: embank
      app.kubernetes.io/component: server
  template:
    metadata:
      labels: *labels
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7410"}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *labels}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      # SIGTERM hands the shards over first.
      terminationGracePeriodSeconds: 60
      containers:
        - name: server
          image: embank
          args: [server, "--advertise=$(POD).nodes.embank.svc", --data=/var/lib/embank/server]
          envFrom: [{configMapRef: {name: embank}}, {secretRef: {name: embank-s3, optional: true}}]
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          ports:
            - {name: embank, containerPort: 7400}
            - {name: metrics, containerPort: 7410}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          startupProbe: {httpGet: {path: /healthz, port: metrics}, failureThreshold: 180}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 5, failureThreshold: 6}
          # Ready means that every shard has all its copies again, so the next pod may be replaced.
          readinessProbe: {httpGet: {path: /readyz, port: metrics}}
          # The server budgets 85% of the memory limit. A CPU limit would look like a pause: set none.
          resources: {requests: {cpu: "8", memory: 32Gi}, limits: {memory: 32Gi}}
          volumeMounts:
            - {name: credentials, mountPath: /etc/embank, readOnly: true}
            - {name: data, mountPath: /var/lib/embank}
      volumes:
        - {name: credentials, secret: {secretName: embank}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 128Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: server
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: embank, app.kubernetes.io/component: server}
