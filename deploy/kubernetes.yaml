# A cluster of three nodes. docs/guide/containers.md creates the image and the two secrets.
apiVersion: v1
kind: Service
metadata:
  name: transload
spec:
  # It gives each pod its name. No pod is ready before they have all reached each other.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: transload}
  ports:
    - {name: sql, port: 4000}
    - {name: peer, port: 4010}
    - {name: http, port: 4020}
---
apiVersion: v1
kind: Service
metadata:
  name: transload-sql
spec:
  selector: {app: transload}
  ports:
    - {name: sql, port: 3306, targetPort: 4000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: transload
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: transload}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: transload
spec:
  serviceName: transload
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: transload}
  template:
    metadata:
      labels: {app: transload}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: transload}
      containers:
        - name: node
          image: transload
          args:
            - node
            - --data-dir=/data/node
            - --listen=0.0.0.0:4000
            - --advertise=$(POD_NAME).transload:4000
            - --peer-listen=0.0.0.0:4010
            - --peer-advertise=$(POD_NAME).transload:4010
            - --peers=transload-0.transload:4010,transload-1.transload:4010,transload-2.transload:4010
            - --http-listen=0.0.0.0:4020
            - --tls-dir=/secrets/tls
            - --password-file=/secrets/root/password
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          # A node serves HTTP only after it has opened its data, which has no time limit. So there is no liveness probe.
          readinessProbe:
            httpGet: {path: /health/ready, port: 4020}
            periodSeconds: 2
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: witness, mountPath: /dev/shm}
            - {name: members, mountPath: /var/tmp}
            - {name: tls, mountPath: /secrets/tls, readOnly: true}
            - {name: root, mountPath: /secrets/root, readOnly: true}
      volumes:
        # It outlasts a crash of the container, and must not be on the data's volume.
        - name: witness
          emptyDir: {medium: Memory}
        - name: members
          emptyDir: {}
        - name: tls
          secret: {secretName: transload-tls, defaultMode: 288} # 0440
        - name: root
          secret: {secretName: transload-root, defaultMode: 288}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: transload-init
spec:
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: transload
          args:
            - init
            - --cluster=transload-0.transload:4000,transload-1.transload:4000,transload-2.transload:4000
            - --tls-ca=/secrets/tls/ca.crt
            - --password-file=/secrets/root/password
            - --timeout=10m
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /secrets/tls, readOnly: true}
            - {name: root, mountPath: /secrets/root, readOnly: true}
      volumes:
        - name: tls
          secret:
            secretName: transload-tls
            items: [{key: ca.crt, path: ca.crt}]
        - name: root
          secret: {secretName: transload-root, defaultMode: 288}
