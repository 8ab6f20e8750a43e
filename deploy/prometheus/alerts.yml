# Every controller exports the same cluster metrics, so the rules take their maximum.
groups:
  - name: flashvec-serving
    rules:
      # Queries that fail before their index is known have no `index` label. The operand after `or`
      # makes them a share of the queries of all indexes.
      - alert: FlashvecQueriesMissDeadline
        expr: |
          (sum by (index) (rate(flashvec_queries_total{code=~"OK|DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED|UNAVAILABLE|INTERNAL", priority!="batch"}[5m]))
            - sum by (index) (rate(flashvec_answer_latency_seconds_bucket{le="0.02", priority!="batch"}[5m])))
          / (sum by (index) (rate(flashvec_queries_total{code=~"OK|DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED|UNAVAILABLE|INTERNAL", priority!="batch", index!=""}[5m]))
            or sum(rate(flashvec_queries_total{priority!="batch"}[5m])))
          > 0.001
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the valid interactive queries of {{ or $labels.index `all indexes` }} are refused or take over 20 ms"

      - alert: FlashvecBatchQueriesFail
        expr: |
          sum by (index) (rate(flashvec_queries_total{code=~"DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED|UNAVAILABLE|INTERNAL", priority="batch"}[5m]))
          / (sum by (index) (rate(flashvec_queries_total{priority="batch", index!=""}[5m]))
            or sum(rate(flashvec_queries_total{priority="batch"}[5m])))
          > 0.01
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the batch queries of {{ or $labels.index `all indexes` }} are refused or time out"

      # Every code that the rules above ignore, such as FAILED_PRECONDITION for a missing model tag.
      - alert: FlashvecQueriesRejected
        expr: |
          sum by (index, code) (rate(flashvec_queries_total{code!~"OK|DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED|UNAVAILABLE|INTERNAL"}[2m]))
          / on (index) group_left ()
          (sum by (index) (rate(flashvec_queries_total{index!=""}[2m])) or sum(rate(flashvec_queries_total[2m])))
          > 0.01
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the queries of {{ or $labels.index `all indexes` }} fail with {{ $labels.code }}"

      # Queries that never reach a node's coordinator, as with a wrong token or certificate.
      # Scrapes then usually fail too, which leaves the first sum empty.
      - alert: FlashvecAnswersStopped
        expr: |
          (sum(rate(flashvec_queries_total{code="OK"}[2m])) or vector(0)) == 0
          and sum(rate(flashvec_queries_total{code="OK"}[1h])) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No query is answered, although there was traffic within the last hour"

      - alert: FlashvecMeanLatencyHigh
        expr: |
          sum by (index) (rate(flashvec_answer_latency_seconds_sum{priority!="batch"}[5m]))
            / sum by (index) (rate(flashvec_answer_latency_seconds_count{priority!="batch"}[5m])) > 0.008
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The mean latency of interactive queries of {{ $labels.index }} is {{ $value | humanizeDuration }}"

      - alert: FlashvecRecallBelowTarget
        expr: |
          min by (index, model_tag) (flashvec_audited_recall)
            < max by (index, model_tag) (flashvec_recall_target)
          and max by (index, model_tag) (flashvec_audited_queries) >= 200
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "Audited recall of {{ $labels.index }} is {{ $value | humanize }}"

      - alert: FlashvecRecallNotAudited
        expr: max by (index, model_tag) (flashvec_audit_failed) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Recall of {{ $labels.index }} is not audited; the status page has the cause"

      - alert: FlashvecShardUnavailable
        expr: max by (index, model_tag) (flashvec_shards_unavailable) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.index }} have no ready replica"

      - alert: FlashvecShardDegraded
        expr: max by (index, model_tag) (flashvec_shards_degraded) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.index }} lack a replica"

  - name: flashvec-fleet
    rules:
      - alert: FlashvecNodeDown
        expr: up{job="flashvec-node"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} is down"

      # A node that cannot join the cluster can still be scraped.
      - alert: FlashvecNodeDown
        expr: max(flashvec_nodes{state="down"}) > (count(up{job="flashvec-node"} == 0) or vector(0))
        for: 2m
        labels: { severity: warning, source: controller }
        annotations:
          summary: "{{ $value }} nodes are down; see `flashvec status`"

      - alert: FlashvecNoLeadingController
        expr: max(up{job="flashvec-controller"}) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No controller leads: serving continues, but builds, repairs and rollbacks do not"

      - alert: FlashvecCertificateExpiring
        expr: flashvec_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.file }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: FlashvecDriveFailed
        expr: flashvec_drive_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "Drive {{ $labels.drive }} of {{ $labels.instance }} is out of service"

      - alert: FlashvecDriveSaturated
        expr: max by (instance) (rate(flashvec_drive_busy_seconds_total[5m])) > 0.85
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A drive of {{ $labels.instance }} is {{ $value | humanizePercentage }} busy"

      - alert: FlashvecDrivesNearlyFull
        expr: max by (node) (flashvec_node_assigned_bytes / flashvec_node_capacity_bytes) > 0.66
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no space for a third version"

  - name: flashvec-writes
    rules:
      # A node refuses the queries of an index once it is 10 s behind.
      - alert: FlashvecWritesLagging
        expr: max by (index) (flashvec_write_lag_seconds) > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A node is {{ $value | humanizeDuration }} behind the writes of {{ $labels.index }}"

      - alert: FlashvecWritesStale
        expr: flashvec_write_stale_versions > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses queries because it cannot follow a write log"

      - alert: FlashvecWriteMemoryNearlyFull
        expr: flashvec_write_memory_bytes / flashvec_write_memory_budget_bytes > 0.8
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Writes use {{ $value | humanizePercentage }} of their RAM on {{ $labels.instance }}, and are refused at 100%"

      - alert: FlashvecCompactionFailing
        expr: max by (index) (flashvec_compaction_failed) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Compactions of {{ $labels.index }} fail; see `flashvec versions`"

  - name: flashvec-builds
    rules:
      - alert: FlashvecBuildFailed
        expr: max by (index, model_tag) (flashvec_build_failed) == 1
        labels: { severity: warning }
        annotations:
          summary: "The newest build of {{ $labels.index }} was not published; see `flashvec builds`"

      - alert: FlashvecVersionStale
        expr: time() - max by (index, model_tag) (flashvec_served_version_timestamp_seconds) > 36 * 3600
        labels: { severity: warning }
        annotations:
          summary: "The served version of {{ $labels.index }} is {{ $value | humanizeDuration }} old"

      - alert: FlashvecPublicationHeld
        expr: max by (index) (flashvec_publication_held) == 1
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: "Builds of {{ $labels.index }} are not published until `flashvec release`"
