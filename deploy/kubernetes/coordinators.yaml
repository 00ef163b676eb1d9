# Coordinators keep nothing. They are a StatefulSet only because servers dial each one by name.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  replicas: 3 # One is left after two machines are lost.
  serviceName: nodes
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: embank
      app.kubernetes.io/component: coordinator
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
      containers:
        - name: coordinator
          image: embank
          args: [coordinator, "--advertise=$(POD).nodes.embank.svc"]
          envFrom: [{configMapRef: {name: embank}}]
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
          readinessProbe: {httpGet: {path: /readyz, port: metrics}}
          resources: {requests: {cpu: "1", memory: 512Mi}}
          volumeMounts:
            - {name: credentials, mountPath: /etc/embank, readOnly: true}
            - {name: etcd, mountPath: /etc/embank-etcd, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: embank}}
        - {name: etcd, secret: {secretName: embank-etcd}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: embank, app.kubernetes.io/component: coordinator}
