package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/histogram"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
)

func (s sink) log(layout *cluster.Cluster, log *logapi.Status) {
	s.flag("log_leading", "Whether this log leads.", log.Voting.Leading)
	s.flag("log_writable", "Whether it leads, and would take a write now.", log.Writable)
	s.flag("log_needs_vouching", "Whether only doubt about restarted disks keeps it from being elected.", log.Voting.Doubted != 0)
	s.gauge("log_term", "The newest term that it knows of, counted from the last forced recovery.", float64(log.Voting.Term.InEra()))
	s.gauge("log_voting_set_changes", "Shrinks and growths that it knows of, since the cluster was made.", float64(log.Voting.Changes))
	s.gauge("log_released_index", "How far it knows the log to be released.", float64(log.Voting.Released.Index))
	s.gauge("log_bytes", "Size of its log on disk.", float64(log.LogBytes))
	s.flag("log_kept_for_store", "Whether it is well over log_size, because a store of its site needs the oldest entries.", log.Room.KeptFor != "")
	s.gauge("log_room_bytes", "By how much its log can still grow, on its disk and within log_limit.", float64(log.Room.Bytes))
	s.gauge("log_room_seconds", "How long that room will last while the log is kept for a store, or 0.", log.Room.SecondsLeft)
	s.meters(log.Meters)
	s.memory(log.Memory)
	s.backup(log.Backup)
	for _, place := range layout.Places() {
		if place == log.Site {
			continue
		}
		link := s.with("peer", place)
		ms, heard := log.RoundTrips[place]
		link.flag("link_up", "Whether the log or witness at peer answers this log's probes.", heard)
		if heard {
			link.gauge("link_round_trip_seconds", "The least recent round trip to peer.", ms/1000)
		}
		link.gauge("link_limit_bytes_per_second", "What the link to peer carries, or 0 if it has not been seen to have a limit.", float64(log.Capacity[place].Out))
	}
	s.gauge("log_demand_bytes_per_second", "What small writes have lately added to the log: the highest rate over a second, which fades by two thirds in 20 s.", float64(log.Demand.Log))
	if log.Writable {
		s.leader(layout, log)
	}
}

func (s sink) meters(m logapi.Meters) {
	s.waits("log_sync_seconds", "How long its disk took to write and sync entries.", m.Syncs)
	s.waits("log_release_seconds", "From proposing an entry with commands until it was released, while it led.", m.Releases)
	for state, seconds := range m.Executor {
		description := s.with("state", state).describe("log_executor_seconds_total", "The time for which it has led, by what its executor was doing or waiting for.")
		s.out <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, seconds)
	}
}

func (s sink) memory(m logapi.Memory) {
	s.gauge("log_memory_bytes", "What the accounts, open holds and filter of ids take in its memory.", float64(m.Bytes))
	s.gauge("log_memory_warmth", "From 0 while it has loaded nothing, to 1 when its payments would ask no store.", m.Warmth())
	s.flag("log_memory_full", "Whether log_memory is too small for all accounts, open holds and ids.", m.Full)
	s.counter("log_memory_hits_total", "Records that it has found in its memory while it led.", m.Hits)
	s.counter("log_memory_misses_total", "Records that it has had to ask a store for while it led.", m.Misses)
	s.counter("log_memory_mismatches_total", "Times that its memory and a store have disagreed.", m.Mismatches)
}

func (s sink) backup(b logapi.Backup) {
	s.flag("backup_enabled", "Whether its cluster file names a backup repository.", b.Repository != "")
	s.flag("backup_archiving", "Whether it is the log that archives at present.", b.Archiving)
	s.flag("backup_failing", "Whether its last attempt to use the repository failed, or it doubts that a restore would succeed.", b.Error != "" || b.Doubt != "")
	s.flag("backup_gap", "Whether no snapshot leads to the newest archived entries.", b.Gap)
	s.gauge("backup_restorable_timestamp_seconds", "The newest moment that it knows can be restored, or 0.", float64(max(b.Restorable.UnixMilli(), 0))/1000)
	s.gauge("backup_snapshot_timestamp_seconds", "The moment of the newest snapshot, or 0.", float64(max(b.Snapshot.UnixMilli(), 0))/1000)
}

// leader describes the whole cluster. Only a leader under its lease is sure to be right about that.
func (s sink) leader(layout *cluster.Cluster, log *logapi.Status) {
	s.gauge("cluster_sites", "Sites in the layout.", float64(len(layout.Sites)))
	s.gauge("cluster_voting_sites", "Sites in the voting set.", float64(len(log.Voters)))
	s.gauge("cluster_can_lose_sites", "How many more sites can be lost, whichever they are, 15 s apart.", float64(log.CanLoseSites()))
	s.gauge("cluster_regions", "Regions that have a site. A site without a region counts as one.", float64(len(layout.SiteDomains())))
	s.gauge("cluster_can_lose_regions", "How many more whole regions can be lost, whichever they are, 15 s apart.", float64(log.CanLose()))
	s.gauge("cluster_writes", "Client writes since the cluster was made.", float64(log.Writes))
	s.gauge("log_hedged_fetches", "Fetches that it has sent to a second copy in this term, because a store of its site was late.", float64(log.Hedges))
	s.gauge("log_parked_batches", "Batches that it has run in parts in this term, because a store was late or a key's lifetime waited for the clocks.", float64(log.ParkedBatches))
	s.gauge("cluster_id_retention_seconds", "How long settled ids are remembered.", log.IDRetention.Seconds)
	s.gauge("cluster_id_retention_differing_processes", "Processes whose cluster file has another id_retention.", float64(len(log.IDRetention.Differing)))
	s.gauge("cluster_posting_retention_seconds", "How long postings are kept.", log.PostingRetention.Seconds)
	s.gauge("cluster_posting_retention_differing_processes", "Processes whose cluster file has another posting_retention.", float64(len(log.PostingRetention.Differing)))
	s.flag("cluster_expiry_paused", "Whether no hold expires, during an import or after a restore or a forced recovery.", log.ExpiryPaused)
	s.scrub(log)
	coming := 0
	for _, move := range log.Moves {
		coming += move.Coming
	}
	s.gauge("cluster_moving_partitions", "Partitions that have yet to reach a store, by a move or a rebuild.", float64(coming))
	for _, site := range layout.Sites {
		at, seen := s.with("site", site.Name), log.Sites[site.Name]
		at.flag("site_voting", "Whether the site votes.", slices.Contains(log.Voters, site.Name))
		at.flag("site_standby", "Whether it has no vote only because its twin has, and is ready to take that over.", layout.StandsBy(site.Name, log.Voters) && seen.Whole && log.Voting.Sites[site.Host].Ready)
		at.flag("site_drained", "Whether an operator keeps it from voting, or is retiring it.", log.Voting.Members.Drained.Has(site.Host) || site.Retiring)
		at.flag("site_whole", "Whether its stores serve every partition.", seen.Whole)
		at.gauge("site_lag_writes", "Acknowledged writes that its slowest store lacks.", float64(seen.LagWrites))
	}
	for _, entry := range layout.Entries {
		s.with("entry", entry.Name).flag("witness_seated", "Whether the entry point's witness is on the panel.", slices.Contains(log.Panel, entry.Name))
		s.with("entry", entry.Name).flag("witness_surplus", "Whether it is healthy, and kept off the panel so that no region has most of that.", slices.Contains(log.SurplusWitnesses, entry.Name))
	}
}

func (s sink) scrub(log *logapi.Status) {
	s.gauge("scrub_disputed_partitions", "Partitions whose copies differ, with no majority.", float64(log.Scrub.Disputed))
	s.gauge("scrub_repairing_partitions", "Partitions of which a wrong copy is being replaced.", float64(log.Scrub.Repairing))
	s.counter("scrub_repairs_total", "Wrong copies that were replaced.", log.Scrub.Repaired)
	s.gauge("scrub_finished_timestamp_seconds", "When the last pass that this log knows of finished, or 0.", float64(max(0, log.Scrub.Last.Ended.Unix())))
}

func (s sink) store(store *storeapi.Status) {
	s.flag("store_serving", "Whether the store answers for its partitions.", store.Serving)
	s.gauge("store_partitions", "Partitions that it is to hold.", float64(store.Partitions))
	s.gauge("store_missing_partitions", "Partitions that it is to hold, and has yet to copy.", float64(store.Missing))
	s.gauge("store_copy_left_seconds", "How long its missing partitions will take at the present rate, or 0 if nothing is arriving.", store.TimeLeft(store.Arrival))
	s.gauge("store_copy_done_bytes", "What it has received of the copy that is under way.", float64(store.Arrival.DoneBytes))
	s.gauge("store_copy_expected_bytes", "An estimate of all that the copy under way will bring.", float64(store.Arrival.TotalBytes))
	s.flag("store_copy_by_difference", "Whether it has kept its old data, and is sent only what has changed.", store.ByDifference)
	s.flag("store_copy_giving_way", "Whether writes are late, so that it supplies other stores only slowly.", store.GivingWay)
	s.flag("store_copy_waiting", "Whether its sources are supplying another site first.", store.WaitingBehind != "")
	s.gauge("store_applied_index", "How far it has applied the log.", float64(store.Applied.Index))
	s.gauge("store_flushed_index", "How much of the log that it has applied a restart would keep.", float64(store.Flushed))
	s.gauge("store_ids", "Settled ids in its archive.", float64(store.IDs.Records))
	s.gauge("store_ids_disk_bytes", "Size on disk of its archive of settled ids.", float64(store.IDs.DiskBytes))
	s.gauge("store_ids_memory_bytes", "Memory of the index of its archive of settled ids.", float64(store.IDs.MemoryBytes))
	s.gauge("store_postings_disk_bytes", "Size on disk of its archive of postings.", float64(store.PostingBytes))
	s.gauge("store_statements_disk_bytes", "Size on disk of its index of statements.", float64(store.StatementBytes))
	s.counter("store_effects_total", "New values applied.", store.Effects)
	s.counter("store_keys_read_total", "Keys read, for clients and for the leader.", store.KeysRead)
	s.counter("store_fetches_total", "Requests for keys.", store.Fetches)
	s.counter("store_refusals_total", "Requests for keys that it could not answer.", store.Refusals)
	s.counter("store_copied_bytes_total", "Bytes taken from other stores.", store.CopiedBytes)
}

func (s sink) gateway(g *gatewayapi.Status) {
	s.flag("gateway_writable", "Whether a write through this gateway could be acknowledged now.", g.Writable)
	s.gauge("gateway_connections", "Clients connected.", float64(g.Connections))
	s.gauge("gateway_waiting_commands", "Commands read and not yet answered.", float64(g.Waiting))
	s.gauge("gateway_held_bytes", "Memory of the commands that are read and not yet answered.", float64(g.HeldBytes))
	s.gauge("gateway_unsent_bytes", "Replies that clients have not taken.", float64(g.UnsentBytes))
	s.counter("gateway_commands_total", "Commands of all kinds.", g.Counts.Commands)
	s.counter("gateway_resends_total", "Batches sent again.", g.Counts.Resends)
	s.counter("gateway_deserted_total", "Commands dropped because their client had closed the connection.", g.Counts.Deserted)
	s.counter("gateway_joined_total", "Retries of payments that got the answer to their original.", g.Counts.Joined)
	s.counter("gateway_read_retries_total", "Reads asked again.", g.Counts.ReadRetries)
	s.counter("gateway_local_reads_total", "Reads that a nearby site answered, after READONLY.", g.Counts.LocalReads)
	s.counter("gateway_deferred_total", "Commands sent again because their values were longer than expected.", g.Counts.Deferred)
	s.flag("gateway_holding_back", "Whether a client has lately waited a second in all for its share.", g.CostlyClient != nil)
	s.counter("gateway_evictions_total", "Connections closed for not reading their replies.", g.Counts.Evictions)
	s.counter("gateway_failed_logins_total", "AUTH with a wrong user or secret.", g.FailedLogins)
	for answer, n := range map[string]uint64{"unavailable": g.Counts.Unavailable, "overloaded": g.Counts.Overloaded, "unknown": g.Counts.Unknown} {
		s.with("answer", answer).counter("gateway_failures_total", "Commands answered UNAVAILABLE at their deadline, UNAVAILABLE for overload, or UNKNOWN.", n)
	}
	for name, gate := range g.Gates {
		at := s.with("gate", name)
		at.counter("gateway_gate_commands_total", "Commands that have passed the gate.", gate.Commands)
		at.seconds("gateway_gate_wait_seconds_total", "What those waited in all, from their arrival in the socket until they passed.", gate.WaitSeconds)
		at.seconds("gateway_gate_queued_seconds_total", "For how long the average shard has had a queue at the gate.", gate.QueuedSeconds)
		at.gauge("gateway_gate_window_bytes", "What the gate lets be under way.", float64(gate.WindowBytes))
		at.gauge("gateway_gate_under_way_bytes", "What is under way behind the gate.", float64(gate.UnderWayBytes))
		at.gauge("gateway_gate_latency_seconds", "How long the cluster has lately taken for that, or 0 if there is none.", gate.LatencySeconds)
	}
	for kind, waits := range map[string]histogram.Waits{"write": g.WriteWaits, "read": g.ReadWaits} {
		s.with("kind", kind).waits("gateway_wait_seconds", "From reading a command to its reply, for those that need the cluster.", waits)
	}
}

func (s sink) waits(name, help string, w histogram.Waits) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for i, n := range w.Buckets {
		if count += n; i < len(histogram.Bounds) {
			buckets[histogram.Bounds[i].Seconds()] = count
		}
	}
	s.out <- prometheus.MustNewConstHistogram(s.describe(name, help), count, w.Seconds, buckets)
}

func (s sink) witness(w *witnessapi.Status) {
	s.gauge("witness_term", "The newest term that the witness knows of, counted from the last forced recovery.", float64(w.Voting.Term.InEra()))
	s.gauge("witness_marker_index", "The log position that it has recorded.", float64(w.Voting.Marker.Index))
	s.counter("witness_syncs_total", "Syncs of its state.", w.Syncs)
}
