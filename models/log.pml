/*
 * Seal and recovery of one volume's write log.
 *
 * A writer appends records, confirms a read and may switch to a second
 * segment. Recoveries run at any time, with or without raising the epoch.
 * Members restart, and QUORUM - 1 of the restarts lose records.
 * Sets of members are bit masks. A reply is added to a mask when the member
 * sends it; the receiver acts on it after any delay.
 *
 * Properties:
 *   1. A log that is closed or taken over includes every acknowledged record.
 *   2. Each record of a closed segment is stored on a member of that segment.
 *   3. A read that arrives while the writer's successor serves is never confirmed.
 *   4. The end of a closed segment never changes.
 *
 * Not modeled: the catalog's replication, publishing, multi-record requests,
 * destroyed members, corruption and the check of stamps.
 */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef QUORUM
#define QUORUM 2
#endif
#ifndef SEGMENTS
#define SEGMENTS 1
#endif
#ifndef RECORDS
#define RECORDS 1
#endif
#ifndef RECOVERIES
#define RECOVERIES 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef READS
#define READS 0	/* With 1, the writer confirms reads instead of appending. */
#endif

#ifdef ACKNOWLEDGE_BELOW_QUORUM
#define ACKNOWLEDGE_COUNT (QUORUM - 1)
#else
#define ACKNOWLEDGE_COUNT QUORUM
#endif
#ifdef SEAL_TOO_FEW
#define SEAL_COUNT (MEMBERS - QUORUM)
#else
#define SEAL_COUNT (MEMBERS - QUORUM + 1)
#endif

#define ALL_MEMBERS ((1 << MEMBERS) - 1)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define SLOT(segment, record) ((segment) * RECORDS + (record))

#define UNLISTED 0
#define OPEN 1
#define CLOSED 2

/* The catalog. Each atomic access is one transaction. */
byte state[2] = { OPEN, UNLISTED };
byte first[2], end[2], revision;
bool is_epoch_raised;
#define LOG_END (end[1] > end[0] -> end[1] : end[0])

/* The members. Only `synced` survives a restart. */
byte writable[2] = ALL_MEMBERS;
byte restarted[2];	/* Since the segment was opened. */
byte queued[2 * RECORDS], synced[2 * RECORDS];

/* The writer. */
byte current;	/* The segment that it appends to. */
byte durable;	/* The number of acknowledged records. */
byte switch_point, replies[RECORDS], grants;
bool is_read_stale;	/* The waiting read arrived while the successor served. */
bool has_stale_answer;

bool is_successor_serving;

/* Scratch variables, which never keep a value beyond one d_step. */
hidden byte s, r;

inline check_properties() {
	assert(durable <= LOG_END || (!is_successor_serving && (state[0] == OPEN || state[1] == OPEN)));
	for (s : 0 .. 1) {
		for (r : 0 .. RECORDS - 1) {
			assert(state[s] != CLOSED || r < first[s] || r >= end[s] || synced[SLOT(s, r)])
		}
	}
	assert(!has_stale_answer)
}

inline select_member(member) {
	select (member : 0 .. MEMBERS - 1);
	member = 1 << member
}

inline sync_record() {
	synced[slot] = synced[slot] | member;
	replies[slot % RECORDS] = replies[slot % RECORDS] | (slot / RECORDS == current -> member : 0)
}

/* Delivers appends, also late ones for the previous segment, and completes syncs. */
active proctype Appends() {
	byte member, slot;
end_loop:
	do
	:: atomic {
		!READS -> select_member(member);
		select (slot : 0 .. SLOT(current, RECORDS - 1));
#ifdef ATOMIC_SYNC	/* Reduces the state space of the larger instances. */
		member = member & writable[slot / RECORDS];
		sync_record();
#else
		if
		:: queued[slot] & member -> queued[slot] = queued[slot] ^ member; sync_record()
		:: else -> queued[slot] = queued[slot] | (member & writable[slot / RECORDS] & (ALL_MEMBERS ^ synced[slot]))
		fi;
#endif
		member = 0; slot = 0
	}
	od
}

active proctype Writer() {
	byte member;
end_loop:
	do
	:: d_step {	/* Acknowledge the next record. */
		durable < RECORDS && COUNT(replies[durable]) >= ACKNOWLEDGE_COUNT ->
		durable++;
		check_properties()
	}
	:: d_step {	/* A read arrives. Only later requests count for it. */
		READS -> is_read_stale = is_successor_serving;
#ifndef COUNT_EARLIER_REPLIES
		grants = 0
#endif
	}
	:: atomic {	/* A member confirms the writer. */
		READS -> select_member(member);
#ifdef CONFIRM_WITH_OLD_SEGMENT
		grants = grants | (member & writable[0]);
#else
		grants = grants | (member & writable[current]);
#endif
		member = 0
	}
	:: d_step { COUNT(grants) >= QUORUM -> has_stale_answer = is_read_stale; check_properties() }
	:: d_step {	/* List a second segment, also to resume after a recovery under this epoch. */
		SEGMENTS == 2 && state[1] == UNLISTED && !is_epoch_raised ->
		writable[1] = ALL_MEMBERS; restarted[1] = 0;
		state[1] = OPEN; first[1] = (state[0] == OPEN -> durable : end[0]); revision++
	}
	:: d_step {	/* Switch to it, and send the unacknowledged records again. */
		state[1] != UNLISTED && current == 0 ->
		current = 1; grants = 0;
		durable = (first[1] > durable -> first[1] : durable);
		switch_point = durable;
#ifndef COUNT_COPIES_ACROSS_SEGMENTS
		for (r : 0 .. RECORDS - 1) { replies[r] = 0 }
#endif
		check_properties()
	}
	:: d_step {	/* Close the first segment, without sealing it. */
		current == 1 && state[0] == OPEN && !is_epoch_raised ->
		state[0] = CLOSED; end[0] = switch_point; first[1] = switch_point; revision++;
		check_properties()
	}
	od
}

active proctype Faults() {
	byte member, restart_count, loss_count, kept_count;
end_loop:
	do
	:: atomic {
		restart_count < RESTARTS -> restart_count++;
		select_member(member);
		if
		:: kept_count = RECORDS
		:: loss_count < QUORUM - 1 -> loss_count++; select (kept_count : 0 .. RECORDS - 1)
		fi;
		d_step {
			for (s : 0 .. SEGMENTS - 1) {
				restarted[s] = restarted[s] | member;
#ifdef ACCEPT_AFTER_RESTART
				writable[s] = writable[s] | member;
#else
				writable[s] = writable[s] & (ALL_MEMBERS ^ member);
#endif
				for (r : 0 .. RECORDS - 1) {
					queued[SLOT(s, r)] = queued[SLOT(s, r)] & (ALL_MEMBERS ^ member);
					synced[SLOT(s, r)] = synced[SLOT(s, r)] & (ALL_MEMBERS ^ (r < kept_count -> 0 : member))
				}
			}
			member = 0; kept_count = 0;
			check_properties()
		}
	}
	od
}

/* Enough members that have not restarted have replied, or all members have. */
#define IS_ABSENCE_PROVEN(segment) \
	(!is_target[segment] || COUNT(complete[segment]) >= SEAL_COUNT || replied[segment] == ALL_MEMBERS)

inline seal_member() {
#ifndef SKIP_SEAL
	writable[segment] = writable[segment] & (ALL_MEMBERS ^ member);
#endif
	member = member & (ALL_MEMBERS ^ replied[segment]);
#ifndef SEAL_REPLY_BEFORE_SYNC
	for (r : 0 .. RECORDS - 1) { member = member & (ALL_MEMBERS ^ queued[SLOT(segment, r)]) }
#endif
	for (r : 0 .. RECORDS - 1) {
		reported[SLOT(segment, r)] = reported[SLOT(segment, r)] | (synced[SLOT(segment, r)] & member)
	}
	replied[segment] = replied[segment] | member;
#ifdef TRUST_RESTARTED_MEMBERS
	complete[segment] = complete[segment] | member
#else
	complete[segment] = complete[segment] | (member & (ALL_MEMBERS ^ restarted[segment]))
#endif
}

/* Computes one prefix over both segments. The second starts at the first record reported in it. */
inline assign_ranges() {
	log_end = start;
	do
#ifdef PREFIX_FROM_NEWEST_SEGMENT
	:: log_end < RECORDS && reported[SLOT(is_target[1], log_end)] -> log_end++
#else
	:: log_end < RECORDS && (reported[SLOT(0, log_end)] | reported[SLOT(1, log_end)]) -> log_end++
#endif
	:: else -> break
	od;
	split = start;
	do
	:: is_target[0] && split < log_end && !reported[SLOT(1, split)] -> split++
	:: else -> break
	od
}

active [RECOVERIES] proctype Recovery() {
	bool is_takeover, is_target[2];
	byte read_revision, start, split, log_end, segment, member;
	byte replied[2], complete[2], reported[2 * RECORDS];

	atomic {
		if
		:: is_takeover = true; is_epoch_raised = true; revision++
		:: skip
		fi;
		read_revision = revision;
		is_target[0] = state[0] == OPEN;
		is_target[1] = state[1] == OPEN;
		start = (is_target[0] -> 0 : first[1])
	}
	do
	:: atomic {
		!(IS_ABSENCE_PROVEN(0) && IS_ABSENCE_PROVEN(1)) ->
		if
		:: is_target[0] -> segment = 0
		:: is_target[1] -> segment = 1
		fi;
		select_member(member);
		d_step { seal_member(); member = 0; segment = 0 }
	}
	:: else -> break
	od;
	atomic { assign_ranges(); replied[0] = 0; replied[1] = 0; complete[0] = 0; complete[1] = 0 }

#ifndef SKIP_TAIL_COPY
#define TAIL_SLOT SLOT(start >= split, start)
	/* Bring each record to QUORUM copies. The attempt fails if no copy is left to read. */
end_copy:
	do
	:: d_step { start < log_end && COUNT(reported[TAIL_SLOT]) >= QUORUM -> start++ }
	:: atomic {
		start < log_end && COUNT(reported[TAIL_SLOT]) < QUORUM && (synced[SLOT(0, start)] | synced[SLOT(1, start)]) ->
		select_member(member);
		synced[TAIL_SLOT] = synced[TAIL_SLOT] | member;
		reported[TAIL_SLOT] = reported[TAIL_SLOT] | member;
		member = 0
	}
	:: start == log_end -> break
	od;
#endif

end_commit:
	atomic {
#ifndef SKIP_REVISION_CHECK
		revision == read_revision ->
#endif
		assert(!is_target[0] || state[0] == OPEN || end[0] == split);
		if
		:: is_target[0] -> state[0] = CLOSED; end[0] = split
		:: else
		fi;
		if
		:: is_target[1] -> state[1] = CLOSED; first[1] = split; end[1] = log_end
		:: else
		fi;
		revision++;
		d_step {
			for (r : 0 .. 2 * RECORDS - 1) { reported[r] = 0 }
			check_properties()
		}
	}

end_serve:
	atomic {
		is_takeover ->
		is_successor_serving = true;
		d_step { check_properties() }
	}
}
