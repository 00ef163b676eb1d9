# Keeps a shard's copies in different zones, so that a whole zone may fail. See docs/operate/deployment.md.
# It needs three zones, and Kubernetes 1.35 or later, which copies a node's zone into its pods' labels.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
patches:
  - target: {kind: StatefulSet, name: server}
    patch: |-
      - op: add
        path: /spec/template/spec/containers/0/env/-
        value:
          name: EMBANK_MACHINE
          valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
      - op: replace
        path: /spec/template/spec/topologySpreadConstraints/0/whenUnsatisfiable
        value: DoNotSchedule
