# Bind this account to a role that can read the table and write the index store.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: lakeseek
automountServiceAccountToken: false
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lakeseek
spec:
  maxUnavailable: 1
  # No pod is ready during the first build, which must not block a drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app.kubernetes.io/name: lakeseek }
---
# A StatefulSet gives each pod a DNS name that a wildcard certificate covers.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lakeseek
spec:
  serviceName: lakeseek-nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: lakeseek }
  template:
    metadata:
      labels: { app.kubernetes.io/name: lakeseek }
    spec:
      serviceAccountName: lakeseek
      # Service links would add environment variables with the prefix LAKESEEK_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: lakeseek }
      containers:
        - name: lakeseek
          image: lakeseek
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
            - name: LAKESEEK_ADVERTISE_HOST
              value: $(POD_NAME).lakeseek-nodes.$(POD_NAMESPACE).svc
            # Accepts IPv4 too.
            - { name: LAKESEEK_LISTEN, value: "[::]:7480" }
            # Without a CPU limit, the default is the machine's number of cores.
            - name: TOKIO_WORKER_THREADS
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
            # Empty unless the cluster copies its nodes' topology labels to pods.
            - name: LAKESEEK_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          ports:
            - { name: https, containerPort: 7480 }
            - { name: rpc, containerPort: 7481 }
          readinessProbe:
            httpGet: { path: /ready, port: https, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 3
          livenessProbe:
            httpGet: { path: /health, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 12
          resources:
            requests: { cpu: "2", memory: 4Gi }
            # limits.max_memory defaults to 75% of this. A CPU limit would let indexing use up the
            # quota and stall lookups.
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/lakeseek/config, readOnly: true }
            - { name: tls, mountPath: /etc/lakeseek/tls, readOnly: true }
            - { name: tokens, mountPath: /etc/lakeseek/tokens, readOnly: true }
            - { name: data, mountPath: /var/lib/lakeseek }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: lakeseek } }
        - { name: tls, secret: { secretName: lakeseek-tls } }
        - { name: tokens, secret: { secretName: lakeseek-tokens } }
        - { name: temporary, emptyDir: {} }
  # A data directory avoids downloads at a restart, and records the served snapshot.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 20Gi }
  # An unused volume would keep the index entries of erased keys.
  persistentVolumeClaimRetentionPolicy: { whenScaled: Delete, whenDeleted: Delete }
