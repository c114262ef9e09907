# promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a pinned log names who pins it, and how long the disk lasts
    interval: 1m
    input_series:
      - {series: 'tallyrun_store_full_in_seconds{job="tallyrun", instance="a"}', values: 86400x20}
      - {series: 'tallyrun_member_pins_log{job="tallyrun", instance="a", member="oslo"}', values: 1x20}
      - {series: 'tallyrun_member_pins_log{job="tallyrun", instance="a", member="lima"}', values: 0x20}
    alert_rule_test:
      - alertname: TallyrunLogPinned
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: tallyrun, instance: a, member: oslo}
            exp_annotations:
              summary: >-
                oslo or one of its consumers keeps a from trimming. Time until the disk is full: 1d 0h 0m 0s.

  - name: a node that is left behind is told so once, for however many streams
    interval: 1m
    input_series:
      - {series: 'tallyrun_member_trimmed_ahead{instance="a", member="oslo"}', values: 1x10}
      - {series: 'tallyrun_member_trimmed_ahead{instance="a", member="lima"}', values: 1x10}
    alert_rule_test:
      - alertname: TallyrunLeftBehind
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: >-
                The others trim batches that a or one of its consumers lacks: it is suspended, or past the longest lag.

  - name: a disk that fills wakes somebody, though trims interrupt the forecast
    interval: 1m
    input_series:
      - {series: 'tallyrun_store_full_in_seconds{instance="a"}', values: 600x5 1e9 600x5 1e9x3}
      - {series: 'tallyrun_store_free_bytes{instance="a", store="replicas"}', values: 4500-60x15}
      - {series: 'tallyrun_store_free_bytes{instance="steady", store="replicas"}', values: 4500x15}
    alert_rule_test:
      - alertname: TallyrunDiskFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: A disk of a is full in 1h 0m 0s.

  - name: a restart wakes nobody, and a node that stays unready does
    interval: 1m
    input_series:
      - {series: 'tallyrun_ready{instance="restarted"}', values: 1 0 1 1 1}
      - {series: 'tallyrun_ready{instance="stuck"}', values: 1 0 0 0 0}
    alert_rule_test:
      - {alertname: TallyrunNotSaving, eval_time: 1m, exp_alerts: []}
      - alertname: TallyrunNotSaving
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, instance: stuck}
            exp_annotations:
              summary: "stuck cannot save batches; `tallyrun status` says what it waits for."

  - name: a node that stands by wakes nobody
    interval: 1m
    input_series:
      - {series: 'tallyrun_node_info{instance="a", state="standby"}', values: 1x5}
      - {series: 'tallyrun_ready{instance="a"}', values: 0x5}
      - {series: 'tallyrun_stalled_streams{instance="a"}', values: 3x5}
      - {series: 'tallyrun_member_live{instance="a", member="oslo"}', values: 0x5}
    alert_rule_test:
      - {alertname: TallyrunNotSaving, eval_time: 5m, exp_alerts: []}
      - {alertname: TallyrunNotCurrent, eval_time: 5m, exp_alerts: []}
      - {alertname: TallyrunMemberSilent, eval_time: 5m, exp_alerts: []}

  - name: commits that stand still wake somebody, and a pause does not
    interval: 1m
    input_series:
      - {series: 'tallyrun_not_committing_streams{instance="paused"}', values: 0 0 1 0}
      - {series: 'tallyrun_not_committing_streams{instance="stuck"}', values: 0 1 2 2}
    alert_rule_test:
      - alertname: TallyrunNotCommitting
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: stuck}
            exp_annotations:
              summary: "Commits stand still at stuck, so its ledgers wait; `tallyrun status` says why."

  - name: an order that stands still wakes somebody, and a pause does not
    interval: 1m
    input_series:
      - {series: 'tallyrun_order_waiting{instance="paused"}', values: 0 0 1 0}
      - {series: 'tallyrun_order_waiting{instance="stuck"}', values: 0 1 1 1}
    alert_rule_test:
      - alertname: TallyrunOrderWaiting
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: stuck}
            exp_annotations:
              summary: "The order stands still at stuck, so its ledgers wait; `tallyrun status` says why."

  - name: a member that stays below the receiver floor is named
    interval: 1m
    input_series:
      - {series: 'tallyrun_member_absent{instance="a", member="oslo"}', values: 0 1 1 1}
    alert_rule_test:
      - alertname: TallyrunMemberAbsent
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, member: oslo}
            exp_annotations:
              summary: "oslo is slower than the receiver floor, so a does not wait for it."

  - name: a closed stream whose end does not come is named
    interval: 1m
    input_series:
      - {series: 'tallyrun_member_incomplete{instance="a", member="oslo#4"}', values: 0 1}
    alert_rule_test:
      - alertname: TallyrunStreamIncomplete
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, member: "oslo#4"}
            exp_annotations:
              summary: "Nobody supplies a with the end of the stream of oslo#4; see its log."

  - name: a new roster is announced at once, and a conflict for as long as it lasts
    interval: 1m
    input_series:
      - {series: 'tallyrun_roster_version{instance="a"}', values: 4x5 5x60}
      - {series: 'tallyrun_roster_conflict{instance="a"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: TallyrunRosterChanged, eval_time: 5m, exp_alerts: []}
      - {alertname: TallyrunRosterConflict, eval_time: 5m, exp_alerts: []}
      - alertname: TallyrunRosterChanged
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The roster of a has changed; its log says how, under roster_changed."
      - {alertname: TallyrunRosterChanged, eval_time: 60m, exp_alerts: []}
      - alertname: TallyrunRosterConflict
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "a has seen two rosters in force that conflict; the governors must give up one side."
