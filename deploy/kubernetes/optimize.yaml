# Keeps one table clustered. It rewrites data files, so add it to kustomization.yaml only after
# `lakeseek optimize --dry-run`. Copy the Deployment for each further table.
#
# Bind this account to a role that can write the table and read the index store.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: lakeseek-optimize
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lakeseek-optimize-history
spec:
  # Two processes would rewrite the same files, and one of them would lose each commit.
  replicas: 1
  strategy: { type: Recreate }
  selector:
    matchLabels:
      { app.kubernetes.io/name: lakeseek-optimize, app.kubernetes.io/instance: history }
  template:
    metadata:
      labels: { app.kubernetes.io/name: lakeseek-optimize, app.kubernetes.io/instance: history }
    spec:
      serviceAccountName: lakeseek-optimize
      enableServiceLinks: false
      # A commit in progress ends, and the files of the others are deleted.
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: optimize
          image: lakeseek
          args:
            - optimize
            - history
            - --config=/etc/lakeseek/config/lakeseek.toml
            - --interval=10m
            - --listen=[::]:7480
            - --memory=2GiB
            - --threads=2
            - --json
          ports:
            - { name: http, containerPort: 7480 }
          readinessProbe:
            httpGet: { path: /ready, port: http }
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { path: /health, port: http }
            timeoutSeconds: 5
            failureThreshold: 12
          resources:
            # Sorting takes four times --max-group-size on disk.
            requests: { cpu: "2", memory: 2560Mi, ephemeral-storage: 64Gi }
            limits: { memory: 2560Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/lakeseek/config, readOnly: true }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: lakeseek } }
        - { name: temporary, emptyDir: {} }
