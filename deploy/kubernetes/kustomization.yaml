# Three coordinators and four owners, with mutual TLS. See "On Kubernetes" in docs/operations.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: rowlock
resources: [service.yaml, coordinators.yaml, owners.yaml]
images:
  - name: rowlock
    newName: registry.example.com/rowlock # where you have pushed the image
    newTag: 0.1.0
