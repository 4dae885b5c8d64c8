# Example rules over `lineside stat --prometheus`. docs/operations.md says what each means and what to do.
# `increase` misses what a process counted before it was first scraped, so a new series above 0 fires too.
groups:
  - name: lineside-desks
    rules:
      - alert: DeskLostMessages
        expr: >
          (increase(lineside_subscriber_loss_notices_total[5m]) > 0
          or (lineside_subscriber_loss_notices_total > 0 unless last_over_time(lineside_subscriber_loss_notices_total[1d] offset 5m)))
          unless lineside_subscriber_watches > 0
          or increase(lineside_subscriber_state_losses_total[5m]) > 0
          or (lineside_subscriber_state_losses_total > 0 unless last_over_time(lineside_subscriber_state_losses_total[1d] offset 5m))
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} was told of messages that it will never get" }
      - alert: DeskStalled
        expr: lineside_subscriber_idle_seconds > 5 or lineside_subscriber_unread_ms >= 5000
        labels: { severity: page }
        annotations: { summary: "{{ $labels.name }} on {{ $labels.instance }} has stopped reading the bus" }
      - alert: RecorderGone
        expr: >
          max_over_time(sum by (instance, bus) (lineside_subscriber_archiving)[1d:1m]) > 0
          unless sum by (instance, bus) (lineside_subscriber_archiving)
          >= max_over_time(sum by (instance, bus) (lineside_subscriber_archiving)[1d:1m])
        for: 1m
        labels: { severity: page }
        annotations: { summary: "a recorder on {{ $labels.instance }} has ended, so its archive has a hole" }
      - alert: DeskBehind
        expr: lineside_subscriber_topics_behind > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is showing stale data" }
      - alert: DeskIncomplete
        expr: lineside_subscriber_incomplete_watches > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.name }} on {{ $labels.instance }} lacks some publisher's state" }
      - alert: DeskHearsNoPublisher
        expr: lineside_subscriber_deaf > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is cut off from the bus"
          cure: "run lineside doctor there; across routers, raise ttl at the publishers"
      - alert: DeskOverflowing
        expr: rate(lineside_subscriber_socket_overflow_drops_total[2m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} drops packets that the network delivered" }
      - alert: DeskNetworkLoss
        expr: >
          (rate(lineside_subscriber_packets_missed_total[2m]) - rate(lineside_subscriber_socket_overflow_drops_total[2m]))
          / (rate(lineside_subscriber_packets_missed_total[2m]) + rate(lineside_subscriber_packets_in_turn_total[2m])) > 0.02
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "the network loses over 2% of the packets for {{ $labels.instance }}" }

  - name: lineside-network
    rules:
      - alert: DeskMissesAPublisher
        expr: lineside_subscriber_unheard_hosts > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not get the multicast of a publisher that others hear"
          cure: "run lineside doctor there to name it; raise its ttl, or check multicast routing"
      - alert: DeskCannotReachAPublisher
        expr: lineside_subscriber_unreachable_publishers > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} hears a publisher that does not answer it, so it can get no repairs"
          cure: "run lineside doctor there to name it; let unicast through every firewall, both ways"
      - alert: DeskOverBudget
        expr: lineside_subscriber_over_budget > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has no multicast, and a publisher has no unicast to spare"
          cure: "mend multicast, or raise unicast_budget at the publisher"
      - alert: DeskWithoutMulticast
        expr: lineside_subscriber_without_multicast > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lives on unicast copies"
          cure: "unless it relies on peers, check the publishers' ttl and multicast routing with lineside doctor --probe"
      - alert: GroupTableFull
        expr: lineside_subscriber_silent_lanes > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "some groups keep falling silent at {{ $labels.instance }}"
          cure: "lower groups on every host until it fits the switches' and routers' tables"
      - alert: SwitchForgetsGroups
        expr: >
          increase(lineside_subscriber_times_forgotten_total[10m]) > 0
          or (lineside_subscriber_times_forgotten_total > 0 unless last_over_time(lineside_subscriber_times_forgotten_total[1d] offset 10m))
        labels: { severity: ticket }
        annotations:
          summary: "a switch has forgotten groups of {{ $labels.instance }}"
          cure: "see that the VLAN has an IGMP querier, and whether a switch has restarted"
      - alert: GroupsDiffer
        expr: lineside_subscriber_other_groups > 0 or lineside_publisher_other_groups > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "the setting groups at {{ $labels.instance }} is not that of a publisher"
          cure: "give groups one value on every host"

  - name: lineside-lans
    rules:
      - alert: StrayPublisher
        expr: >
          increase(lineside_subscriber_offenders_total[10m]) > 0
          or (lineside_subscriber_offenders_total > 0 unless last_over_time(lineside_subscriber_offenders_total[1d] offset 10m))
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} has refused a publisher"
          cure: "its log has the name and the host: stop that, or add it to publishers_file"
      - alert: BadPublishersFile
        expr: lineside_subscriber_bad_publishers_file > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} cannot use its publishers_file, and would not start again"
          cure: "its log says what is wrong with the file"
      - alert: LanDown
        expr: >
          max by (instance, name, lan) (label_replace(label_replace({__name__=~"lineside_.*_lan_._(paths|interface)_down"},
          "lan", "$1", "__name__", ".*_lan_(.)_.*"), "metric", "$1", "__name__", "(.*)")) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "LAN {{ $labels.lan }} fails {{ $labels.name }} on {{ $labels.instance }}, so the other has no spare"
          cure: "run lineside doctor there"
      - alert: LanLoss
        expr: >
          label_replace(rate(lineside_subscriber_lan_a_lost_total[2m]) / rate(lineside_subscriber_lan_a_expected_total[2m]),
          "lan", "a", "", "") > 0.005
          or label_replace(rate(lineside_subscriber_lan_b_lost_total[2m]) / rate(lineside_subscriber_lan_b_expected_total[2m]),
          "lan", "b", "", "") > 0.005
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "LAN {{ $labels.lan }} loses over 0.5% of the packets for {{ $labels.instance }}" }

  - name: lineside-publishers
    rules:
      - alert: PublisherGone
        expr: >
          max by (bus, name) (max_over_time(lineside_publisher_idle_seconds{one_off=""}[1h]) or lineside_publisher_idle_seconds)
          unless on (bus, name) (lineside_publisher_idle_seconds < 5)
        labels: { severity: page }
        annotations: { summary: "{{ $labels.name }} has ended or hangs" }
      - alert: PublisherStale
        expr: lineside_publisher_lapsed > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "the application of {{ $labels.name }} hangs, trails its source or has lost it" }
      - alert: PublisherStillLoading
        expr: lineside_publisher_loading > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.name }} has not marked its state complete, so desks get none of it" }
      - alert: PublisherHasATwin
        expr: lineside_publisher_twin > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "two live processes are named {{ $labels.name }}" }
      - alert: PublisherRefusingMessages
        expr: >
          increase(lineside_publisher_window_full_total[5m]) > 0
          or (lineside_publisher_window_full_total > 0 unless last_over_time(lineside_publisher_window_full_total[1d] offset 5m))
          or increase(lineside_publisher_memory_full_total[5m]) > 0
          or (lineside_publisher_memory_full_total > 0 unless last_over_time(lineside_publisher_memory_full_total[1d] offset 5m))
        labels: { severity: page }
        annotations: { summary: "the window of {{ $labels.name }} is at its cap, or its process is short of memory" }
      - alert: NeighbourTableFull
        expr: increase(lineside_publisher_socket_neighbour_overflows_total[1m]) > 0
        labels: { severity: page }
        annotations: { summary: "the neighbour table is full at {{ $labels.name }}, so its multicast stops" }
      - alert: PublisherCannotSend
        expr: >
          rate(lineside_publisher_socket_send_failures_total[1m])
          > 4 * rate(lineside_publisher_socket_datagrams_sent_total[1m])
          or lineside_publisher_displaced > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.name }} has lost its address, or the kernel refuses nearly all that it sends" }
      - alert: PublisherRepairingHeavily
        expr: >
          (rate(lineside_publisher_repairs_sent_total[2m]) + rate(lineside_publisher_catch_up_sent_total[2m]))
          > clamp_min(rate(lineside_publisher_data_sent_total[2m]), 10)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.name }} sends more repairs than data" }

  - name: lineside-settings
    rules:
      - alert: HistoryFailing
        expr: >
          increase(lineside_publisher_history_failures_total[5m]) > 0
          or (lineside_publisher_history_failures_total > 0 unless last_over_time(lineside_publisher_history_failures_total[1d] offset 5m))
          or lineside_publisher_history_stalled_ms > 10000
        labels: { severity: page }
        annotations: { summary: "the disk under the history of {{ $labels.name }} is full, failing or hung" }
      - alert: AuditLogFailing
        expr: >
          increase(lineside_subscriber_audit_failures_total[5m]) > 0
          or (lineside_subscriber_audit_failures_total > 0 unless last_over_time(lineside_subscriber_audit_failures_total[1d] offset 5m))
          or lineside_subscriber_audit_stalled_ms > 10000
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.name }} on {{ $labels.instance }} cannot write its audit log" }
      - alert: BadKeyFile
        expr: >
          rate(lineside_subscriber_key_file_errors_total[2m]) > 0 or rate(lineside_publisher_key_file_errors_total[2m]) > 0
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} cannot use its key_file, and would not start again"
          cure: "its log says what is wrong with the file"
      - alert: ProcessesDisagree
        expr: >
          label_replace({__name__=~"lineside_.*_dropped_(key_missing|not_sealed|unknown_key|forged|version|oversize)_total"},
          "reason", "$1", "__name__", ".*_dropped_(.*)_total")
          > label_replace({__name__=~"lineside_.*_dropped_(key_missing|not_sealed|unknown_key|forged|version|oversize)_total"} offset 2m,
          "reason", "$1", "__name__", ".*_dropped_(.*)_total")
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} drops datagrams: {{ $labels.reason }}" }
