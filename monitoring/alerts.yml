# Prometheus alert rules for Tallyrun nodes, scraped under the job name "tallyrun".
groups:
  - name: tallyrun
    rules:
      - alert: TallyrunNodeDown
        expr: up{job="tallyrun"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is stopped, out of reach, or its engine hangs."

      - alert: TallyrunNotSaving
        expr: tallyrun_ready == 0 unless on (job, instance) tallyrun_node_info{state="standby"}
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot save batches; `tallyrun status` says what it waits for."

      - alert: TallyrunNotCommitting
        expr: tallyrun_not_committing_streams > 0 unless on (job, instance) tallyrun_node_info{state="standby"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Commits stand still at {{ $labels.instance }}, so its ledgers wait; `tallyrun status` says why."

      - alert: TallyrunOrderWaiting
        expr: tallyrun_order_waiting == 1 unless on (job, instance) tallyrun_node_info{state="standby"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The order stands still at {{ $labels.instance }}, so its ledgers wait; `tallyrun status` says why."

      - alert: TallyrunStreamForked
        expr: tallyrun_member_forked == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} has signed two histories, and its stream is halted."

      - alert: TallyrunBatchesSetAside
        expr: tallyrun_files_set_aside > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds batches that had receipts, and could not be saved again; its log names the file."

      - alert: TallyrunStreamFrozen
        expr: tallyrun_member_frozen == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The voters cannot agree where a roster takes effect in the stream of {{ $labels.member }}; see the log of {{ $labels.instance }}."

      - alert: TallyrunStreamInvalid
        expr: tallyrun_member_invalid == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} has signed a block that is not valid; its node may be stolen."

      - alert: TallyrunStreamIncomplete
        expr: tallyrun_member_incomplete == 1
        labels: {severity: critical}
        annotations:
          summary: "Nobody supplies {{ $labels.instance }} with the end of the stream of {{ $labels.member }}; see its log."

      - alert: TallyrunStreamStalled
        expr: tallyrun_member_stalled == 1
        labels: {severity: critical}
        annotations:
          summary: "The stream of {{ $labels.member }} stands still at {{ $labels.instance }}; see its log."

      - alert: TallyrunNotCurrent
        expr: tallyrun_stalled_streams > 0 unless on (job, instance) tallyrun_node_info{state="standby"}
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Members may hold batches that {{ $labels.instance }} is not getting; see `tallyrun status`."

      - alert: TallyrunRosterConflict
        expr: tallyrun_roster_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen two rosters in force that conflict; the governors must give up one side."

      - alert: TallyrunRosterChanged
        expr: changes(tallyrun_roster_version[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The roster of {{ $labels.instance }} has changed; its log says how, under roster_changed."

      # The node's forecast follows a new load at once. The trend sees past the trims that interrupt it.
      - alert: TallyrunDiskFilling
        expr: >-
          tallyrun_store_full_in_seconds < 4 * 3600
          or min without (store) (tallyrun_store_free_bytes / (-deriv(tallyrun_store_free_bytes[10m]) > 0)) < 4 * 3600
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "A disk of {{ $labels.instance }} is full in {{ $value | humanizeDuration }}."

      - alert: TallyrunNotReceiving
        expr: tallyrun_replicas_unwritable == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot store the others' streams: that disk is full or has failed."

      - alert: TallyrunLogPinned
        expr: tallyrun_store_full_in_seconds * on (job, instance) group_right () (tallyrun_member_pins_log == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.member }} or one of its consumers keeps {{ $labels.instance }} from trimming.
            Time until the disk is full: {{ $value | humanizeDuration }}.

      - alert: TallyrunLeftBehind
        expr: max without (member) (tallyrun_member_trimmed_ahead) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: >-
            The others trim batches that {{ $labels.instance }} or one of its consumers lacks:
            it is suspended, or past the longest lag.

      - alert: TallyrunMemberSilent
        expr: tallyrun_member_live == 0 unless on (job, instance) tallyrun_node_info{state="standby"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear from {{ $labels.member }}."

      - alert: TallyrunMemberAbsent
        expr: tallyrun_member_absent == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is slower than the receiver floor, so {{ $labels.instance }} does not wait for it."

      - alert: TallyrunMemberLagging
        expr: tallyrun_member_catching_up == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has been catching up for a quarter of an hour."

      - alert: TallyrunSlowReceiver
        expr: tallyrun_limit_info{limit="downlink"}
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The downlink, disk or CPU of {{ $labels.member }} sets the network's pace."

      - alert: TallyrunMisconduct
        expr: increase(tallyrun_member_misconduct_total{kind=~"altered_chunks|malformed_datagrams"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has seen {{ $labels.kind }} from {{ $labels.member }}."

      - alert: TallyrunMemberStrained
        expr: tallyrun_member_strained == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} keeps relaying poorly for {{ $labels.instance }}, or asking too much of it."

      - alert: TallyrunStoreDamaged
        expr: tallyrun_member_damaged_bytes > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not been able to mend the stream of {{ $labels.member }}."

      - alert: TallyrunRefusing
        expr: rate(tallyrun_refusals_total[5m]) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing batches: {{ $labels.reason }}."
