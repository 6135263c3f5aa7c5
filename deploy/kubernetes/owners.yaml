# The owners hold the locks. Scale this set as you like: shards move with their locks.
# It is no Deployment, because each pod needs a name that its certificate covers.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: rowlock-owner
  labels: &labels {app.kubernetes.io/name: rowlock, app.kubernetes.io/component: owner}
spec:
  replicas: 4
  serviceName: rowlock
  podManagementPolicy: Parallel # no pod is ready before the cluster has a quorum; an update still takes one at a time
  minReadySeconds: 5
  selector: {matchLabels: *labels}
  template:
    metadata: {labels: *labels}
    spec:
      # SIGTERM is the drain: the node hands over its shards with their locks, and ends once the cluster can spare it.
      terminationGracePeriodSeconds: 120
      enableServiceLinks: false # a node would read variables that begin with ROWLOCK_ as its settings
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *labels}}
      containers:
        - name: rowlock
          image: rowlock
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Empty unless pods get their node's topology labels: see "Zones and standbys" in docs/operations.md.
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: DOMAIN, value: rowlock.$(NAMESPACE).svc}
            # These two also serve "kubectl exec POD -- /rowlock status".
            - {name: ROWLOCK_CERTS, value: /etc/rowlock/certs}
            - {name: ROWLOCK_ADDR, value: "$(POD).$(DOMAIN):7400"}
          args:
            - node
            - --dir=/var/lib/rowlock
            - --name=$(POD)
            - --cluster=$(NAMESPACE)
            - --zone=$(ZONE)
            - --machine=$(MACHINE)
            - --listen=[$(POD_IP)]:7400
            - --advertise=$(ROWLOCK_ADDR)
            - --join=rowlock-coordinator-0.$(DOMAIN):7400,rowlock-coordinator-1.$(DOMAIN):7400,rowlock-coordinator-2.$(DOMAIN):7400
            - --lock-memory=2GiB
            - --log-json
          ports:
            - {name: locks, containerPort: 7400}
            - {name: https, containerPort: 7401}
          # The probes are plain HTTP although the port has TLS. They need no certificate, and get only a status.
          readinessProbe:
            httpGet: {path: /probe/ready, port: https}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe: # patient: the cluster replaces a stuck node within a second by itself
            httpGet: {path: /probe/live, port: https}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # There is no limit on CPU, because a node that is throttled for most of a second loses its lease.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi} # see "Size it" in docs/operations.md
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/rowlock}
            - {name: certs, mountPath: /etc/rowlock/certs, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: rowlock-node, defaultMode: 0440}}
  volumeClaimTemplates: # for prepared locks. Never restore one from a snapshot: delete it, and the owner catches up
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
---
# The others must have room for the shards of those that leave.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: rowlock-owner
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow # or no machine could be drained while the cluster has no quorum
  selector:
    matchLabels: {app.kubernetes.io/name: rowlock, app.kubernetes.io/component: owner}
