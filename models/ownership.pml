/*
 * Ownership of one lineage in three clusters (internal/volumes/migration and its package recovery).
 *
 * A move passes through both catalogs and both sets of handover records. A restore replaces a catalog
 * with its backup and keeps the records. The restored cluster replays each move and then selects the owner.
 * A request and its response are one step. Blocks and names are left out.
 *
 * UNPAIR lets a restored cluster give up a peer. LOSE_RECORDS lets one restore lose the cluster's records.
 * ABANDON lets a source take a volume back from a stopped destination, which returns with a restored catalog.
 * PROMOTE gives cluster 0 a standby in cluster 2. A move between them is a switch-over, and a promotion starts a successor, which is another lineage.
 * STOP_FEED lets an administrator delete a grant, which a restore can bring back, and checks the copies that serve heads.
 * FORCE adds promotions without the source's answer, whether or not it is stopped.
 * CLAIM lets an administrator claim one unconfirmed copy while no peer and no record answers.
 */

#ifndef MOVE_COUNT
#define MOVE_COUNT 2
#endif
#ifndef RESTORE_COUNT
#define RESTORE_COUNT 2
#endif
#define OTHER_END(c) (2 - (c))
#define ENDED 255
#define CLAIM_EPOCH 8
#define MAX_EPOCH 14
#define BIT(index) (1 << (index))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The stages of a move, in the order in which they replace each other in the records. */
#define NONE 0
#define WARMING 1
#define OFFERED 2
#define ABORTED 3
#define IMPORTED 4
/* A replay has closed the move without learning its outcome. */
#define UNDECIDED 5

#define UNRECORDED 1
#define USABLE 2

/* What a cluster has stored, and delivers to its peers: a claim, or the notice that a promotion overrules it. */
#define CLAIMED 1
#define OVERRULED 2

/* A copy that has left the lineage: with the epoch of its fence, or with a later one. */
#define FENCED 1
#define CHANGED 2

#define RUNNING 0
#define DECIDING 1
#define REPLAYING 2
#define STOPPED 3

typedef Catalog {
	/* The epoch of the confirmed copy or zero, and a bit for the epoch of each unconfirmed one. */
	byte owned_epoch;
	short unconfirmed_epochs;
	bool is_leaving;
	byte stages[MOVE_COUNT];
	/* ENDED once a promotion or a supersession in this cluster has ended the lineage. */
	byte promoted_epoch;
	bool has_grant, has_standby;
	/* NONE, UNRECORDED or USABLE. */
	byte successor;
	/* The source has answered after the promotion, so the standby calls it no more. */
	bool is_settled;
	byte notice, former_copy
}

typedef Cluster {
	Catalog catalog, backup;
	byte records[MOVE_COUNT];
	byte recorded_promotion, recorded_notice;
	bool recorded_grant, recorded_standby, recorded_successor;
	byte phase;
	bool has_backup;
	/* Bit sets: of the moves that the replay has finished, and of clusters. */
	byte replayed, unpaired, asked;
	/* What the search has found in other clusters. */
	byte highest_epoch;
	bool has_other_owner
}

typedef Move {
	byte source, destination, epoch;
	/* A node of the destination has recorded the intent, and may commit the import. */
	bool is_importing;
	bool is_switch_over
}

Cluster clusters[3];
Move moves[MOVE_COUNT];
byte move_count, restore_count;
/* The cluster that has accepted writes last, or may have. */
byte last_owner;
/* has_successor: one has been usable. may_be_unfenced follows a forced promotion. */
bool has_successor, may_be_unfenced, has_lost_records;
/* The claim, which is recorded before it confirms the copy, has raised claimed_epoch in the cluster claimant. */
byte claimant, claimed_epoch;
hidden byte i, own, other, peer, epoch;

#define C clusters[c]
#define M moves[m]
#define S clusters[M.source]
#define D clusters[M.destination]
#define IS_ACTIVE(cluster) (cluster.phase <= DECIDING)
#define IS_LINKED (IS_ACTIVE(S) && IS_ACTIVE(D) && !(S.unpaired & BIT(M.destination)) && !(D.unpaired & BIT(M.source)))
#define IS_WRITABLE(index) (clusters[index].phase != STOPPED && clusters[index].catalog.owned_epoch > 0 && !clusters[index].catalog.is_leaving)
#define TAKES_PART(c, m) (m < move_count && (moves[m].source == c || moves[m].destination == c))
#define PEER_OF(c, m) (moves[m].source + moves[m].destination - c)
#define ANSWERS(index) (clusters[index].phase != STOPPED && !(clusters[index].unpaired & BIT(c)))
#define IS_SETTLED(index) (ANSWERS(index) && IS_ACTIVE(clusters[index]) && !clusters[index].catalog.is_leaving)
#define ALL_MOVES (BIT(MOVE_COUNT) - 1)
#ifdef SKIP_SOURCE_INTENT
#define MAY_OFFER true
#else
#define MAY_OFFER (S.records[m] == OFFERED)
#endif
/* An equal epoch in another cluster counts as a higher one. */
#ifdef ACCEPT_EQUAL_EPOCH
#define TIE_BREAK(index) 0
#else
#define TIE_BREAK(index) ((index) != c)
#endif
#ifdef KEEP_EPOCH_AT_ABORT
#define ABORT_EPOCH(m) (moves[m].epoch - 1)
#else
#define ABORT_EPOCH(m) (moves[m].epoch + 1)
#endif

inline copy_catalog(to, from) {
	to.owned_epoch = from.owned_epoch;
	to.unconfirmed_epochs = from.unconfirmed_epochs;
	to.is_leaving = from.is_leaving;
	to.promoted_epoch = from.promoted_epoch;
	to.has_grant = from.has_grant; to.has_standby = from.has_standby; to.successor = from.successor;
	to.is_settled = from.is_settled; to.notice = from.notice; to.former_copy = from.former_copy;
	for (i : 0 .. MOVE_COUNT - 1) { to.stages[i] = from.stages[i] }
}

inline replace_epoch(cluster, previous, next) {
	if
	:: cluster.catalog.unconfirmed_epochs & BIT(previous) -> cluster.catalog.unconfirmed_epochs = cluster.catalog.unconfirmed_epochs & ~BIT(previous) | BIT(next)
	:: else
	fi
}

inline keep_former_copy(cluster, condition, value) {
#ifdef STOP_FEED
	cluster.catalog.former_copy = (condition -> value : cluster.catalog.former_copy)
#else
	skip
#endif
}

inline start_move(d) {
	moves[move_count].source = c;
	moves[move_count].destination = d;
	moves[move_count].epoch = C.catalog.owned_epoch + 1;
	moves[move_count].is_switch_over = C.catalog.has_grant && d == OTHER_END(c);
	C.catalog.is_leaving = true;
	C.catalog.stages[move_count] = OFFERED;
	clusters[d].catalog.stages[move_count] = WARMING;
	move_count++
}
#ifdef MOVE_AWAY_FROM_STANDBY
#define GRANT_ALLOWS(d) true
#else
#define GRANT_ALLOWS(d) (!C.catalog.has_grant || d == OTHER_END(c))
#endif
#ifdef IMPORT_AFTER_PROMOTION
#define MAY_IMPORT true
#else
#define MAY_IMPORT (D.catalog.successor == NONE)
#endif
#define CAN_MOVE_TO(d) (move_count < MOVE_COUNT && GRANT_ALLOWS(d) && IS_WRITABLE(c) && IS_ACTIVE(C) && IS_ACTIVE(clusters[d]) && \
	!(C.unpaired & BIT(d)) && !(clusters[d].unpaired & BIT(c)) && clusters[d].catalog.owned_epoch + clusters[d].catalog.unconfirmed_epochs == 0)

inline reverse_at_destination() {
#ifndef SKIP_REVERSE_GRANT
	D.catalog.has_grant = D.catalog.has_grant || M.is_switch_over;
#endif
	D.catalog.has_standby = D.catalog.has_standby && !M.is_switch_over
}

/* The grant or the standby of a switch-over is recorded before its outcome. */
inline record_outcome(index, value) {
	clusters[index].recorded_grant = clusters[index].recorded_grant || clusters[index].catalog.has_grant && M.is_switch_over && value == IMPORTED;
	clusters[index].recorded_standby = clusters[index].recorded_standby || clusters[index].catalog.has_standby && M.is_switch_over && value == IMPORTED;
	clusters[index].records[m] = value
}

/* Sets other to the stage that the peer reports. A peer that is not replaying first refuses an undecided move. */
inline ask_peer(m) {
	other = clusters[peer].catalog.stages[m];
	if
	:: clusters[peer].phase == REPLAYING -> other = MAX(other % UNDECIDED, clusters[peer].records[m])
#ifndef SKIP_REFUSAL_FOR_RESTORED_SOURCE
	:: clusters[peer].phase != REPLAYING && peer == M.destination && other == WARMING -> other = ABORTED; D.catalog.stages[m] = ABORTED
#endif
	:: else
	fi;
	if
	:: other == ABORTED && peer == M.destination -> D.records[m] = MAX(D.records[m], ABORTED)
	:: else
	fi
}

inline replay_move(m) {
	peer = PEER_OF(c, m);
	own = MAX(C.catalog.stages[m], C.records[m]);
	if
	:: C.unpaired & BIT(peer) -> other = UNDECIDED
	:: else -> ask_peer(m); other = other % UNDECIDED
	fi;
	if
	:: own >= ABORTED
	:: own == OFFERED && other == UNDECIDED ->
#ifdef TAKE_UNDECIDED_FOR_ABORTED
		own = ABORTED
#else
		own = UNDECIDED
#endif
	:: else ->
		/* The destination's intent is an import unless a refusal was recorded: it may have served the volume. */
		if
		:: other == IMPORTED || other != ABORTED && (c == M.source -> other : own) == OFFERED -> own = IMPORTED
#ifndef REFUSE_UNRECORDED_OFFER
		/* The destination may have lost its record, and have passed the volume on. A replaying source withdraws its offers. */
		:: c == M.destination && other == OFFERED && MAY_OFFER && S.phase != REPLAYING -> own = IMPORTED
#endif
		:: else -> own = (own == NONE && other != ABORTED -> NONE : ABORTED)
		fi
	fi;
	if
	:: own == IMPORTED && c == M.destination && C.catalog.stages[m] != IMPORTED ->
		C.catalog.unconfirmed_epochs = C.catalog.unconfirmed_epochs | BIT(M.epoch);
#ifndef SKIP_REPLAYED_REVERSAL
		if
		:: C.records[m] < IMPORTED -> reverse_at_destination()
		:: else
		fi;
#endif
		last_owner = (m == move_count - 1 && last_owner == M.source && S.records[m] != ABORTED -> c : last_owner)
	:: else
	fi;
	C.catalog.stages[m] = own;
	own = (own == UNDECIDED -> C.records[m] : own);
	record_outcome(c, own);
	C.replayed = C.replayed | BIT(m)
}

/* Applies the aborts of a cluster to its unconfirmed copies. */
inline apply_aborts() {
	for (i : 0 .. MOVE_COUNT - 1) {
		if
		:: i < move_count && moves[i].source == c && C.catalog.stages[i] == ABORTED -> replace_epoch(C, moves[i].epoch - 1, ABORT_EPOCH(i))
		:: else
		fi
	}
}

inline finish_replay() {
	C.catalog.notice = MAX(C.catalog.notice, C.recorded_notice);
	apply_aborts();
	if
	:: claimed_epoch > 0 && claimant == c && C.catalog.notice != NONE -> replace_epoch(C, claimed_epoch, CLAIM_EPOCH); apply_aborts()
	:: else
	fi;
	C.catalog.promoted_epoch = MAX(C.catalog.promoted_epoch, C.recorded_promotion);
#ifndef SKIP_GRANT_RECORD
	C.catalog.has_grant = C.catalog.has_grant || C.recorded_grant;
#endif
	C.catalog.has_standby = C.catalog.has_standby || C.recorded_standby;
	C.catalog.successor = (C.recorded_successor || C.catalog.successor != NONE -> USABLE : NONE);
	C.phase = DECIDING;
	C.replayed = 0
}

/* Adds what the catalog of cluster index knows to the search of cluster c. */
inline search_cluster(index) {
	C.has_other_owner = C.has_other_owner || clusters[index].catalog.owned_epoch > 0;
	C.highest_epoch = MAX(C.highest_epoch, clusters[index].catalog.promoted_epoch);
	for (i : 0 .. MOVE_COUNT - 1) {
		C.highest_epoch = (clusters[index].catalog.stages[i] == IMPORTED -> MAX(C.highest_epoch, moves[i].epoch + TIE_BREAK(moves[i].destination)) : C.highest_epoch)
	}
	for (i : 1 .. MAX_EPOCH) { C.highest_epoch = (clusters[index].catalog.unconfirmed_epochs & BIT(i) -> MAX(C.highest_epoch, i + TIE_BREAK(index)) : C.highest_epoch) }
	C.highest_epoch = MAX(C.highest_epoch, (clusters[index].catalog.notice == CLAIMED -> CLAIM_EPOCH + TIE_BREAK(claimant) : 0));
	C.highest_epoch = (clusters[index].catalog.notice == OVERRULED -> ENDED : C.highest_epoch);
	C.asked = C.asked | BIT(index)
}

/* Confirms the newest copy unless another may be the owner. The others leave the lineage. */
inline select_owner() {
	search_cluster(c);
	epoch = 0;
	for (i : 1 .. MAX_EPOCH) { epoch = (C.catalog.unconfirmed_epochs & BIT(i) -> i : epoch) }
	own = false;
	for (i : 0 .. MOVE_COUNT - 1) { own = own || C.catalog.stages[i] == UNDECIDED && moves[i].source == c && moves[i].epoch > epoch }
	if
	:: epoch == 0 || epoch < C.highest_epoch || C.has_other_owner -> keep_former_copy(C, epoch > 0, CHANGED); C.catalog.unconfirmed_epochs = 0
	:: else ->
		if
		:: own -> C.catalog.unconfirmed_epochs = BIT(epoch)
		:: else -> assert(last_owner == c || has_lost_records || claimed_epoch > 0); C.catalog.owned_epoch = epoch; C.catalog.unconfirmed_epochs = 0
		fi
	fi;
	C.phase = RUNNING; C.asked = 0; C.highest_epoch = 0; C.has_other_owner = false
}

proctype run_move(byte m) {
end:
	do
	:: d_step { m < move_count && IS_ACTIVE(S) && S.catalog.stages[m] == OFFERED && S.records[m] == NONE -> S.records[m] = OFFERED }
	:: d_step { m < move_count && IS_LINKED && S.catalog.stages[m] == OFFERED && D.catalog.stages[m] == WARMING && !M.is_importing && MAY_OFFER ->
#ifndef SKIP_DESTINATION_INTENT
		D.records[m] = MAX(D.records[m], OFFERED);
#endif
		M.is_importing = true }
	:: d_step { M.is_importing && D.catalog.stages[m] == WARMING && MAY_IMPORT ->
		reverse_at_destination();
		D.catalog.stages[m] = IMPORTED; D.catalog.owned_epoch = M.epoch; M.is_importing = false; last_owner = M.destination }
	:: d_step { m < move_count && IS_ACTIVE(D) && (D.catalog.stages[m] == WARMING || D.catalog.stages[m] == NONE && IS_LINKED && S.catalog.stages[m] == OFFERED) ->
		D.catalog.stages[m] = ABORTED; M.is_importing = false }
	:: d_step { m < move_count && IS_ACTIVE(D) && (D.catalog.stages[m] == ABORTED || D.catalog.stages[m] == IMPORTED) && D.records[m] < D.catalog.stages[m] ->
		record_outcome(M.destination, D.catalog.stages[m]) }
	:: d_step { m < move_count && IS_LINKED && S.catalog.stages[m] == OFFERED && D.catalog.stages[m] == IMPORTED && S.records[m] != ABORTED ->
		S.catalog.has_grant = S.catalog.has_grant && !M.is_switch_over; S.catalog.has_standby = S.catalog.has_standby || M.is_switch_over;
		S.catalog.stages[m] = IMPORTED; S.catalog.owned_epoch = 0; S.catalog.is_leaving = false }
	:: d_step { m < move_count && IS_ACTIVE(S) && S.catalog.stages[m] == IMPORTED && S.records[m] != IMPORTED -> record_outcome(M.source, IMPORTED) }
	:: d_step { m < move_count && IS_LINKED && S.catalog.stages[m] == OFFERED && D.catalog.stages[m] == ABORTED && D.records[m] == ABORTED && S.records[m] < ABORTED ->
		S.records[m] = ABORTED }
#ifdef ABANDON
	:: d_step { m < move_count && IS_ACTIVE(S) && D.phase == STOPPED && S.catalog.stages[m] == OFFERED && S.records[m] < ABORTED && m == move_count - 1 ->
		S.records[m] = ABORTED; last_owner = M.source }
#endif
	:: d_step { m < move_count && IS_ACTIVE(S) && S.catalog.stages[m] == OFFERED && S.records[m] == ABORTED ->
		S.catalog.stages[m] = ABORTED; S.catalog.owned_epoch = ABORT_EPOCH(m); S.catalog.is_leaving = false }
	od
}

proctype run_cluster(byte c) {
	byte m;
end:
	do
	:: d_step { CAN_MOVE_TO((c + 1) % 3) -> start_move((c + 1) % 3) }
	:: d_step { (move_count > 0 || C.catalog.has_grant) && CAN_MOVE_TO((c + 2) % 3) -> start_move((c + 2) % 3) }
	:: d_step { !C.has_backup && C.phase == RUNNING && restore_count < RESTORE_COUNT && clusters[0].has_backup + clusters[1].has_backup + clusters[2].has_backup < RESTORE_COUNT ->
		copy_catalog(C.backup, C.catalog); C.has_backup = true }
	:: d_step { C.has_backup && C.phase != STOPPED && restore_count < RESTORE_COUNT ->
		restore_count++;
		copy_catalog(C.catalog, C.backup);
		C.catalog.unconfirmed_epochs = C.catalog.unconfirmed_epochs | BIT(C.catalog.owned_epoch) & ~1;
		C.catalog.owned_epoch = 0; C.catalog.is_leaving = false; keep_former_copy(C, C.catalog.former_copy != NONE, CHANGED);
		for (i : 0 .. MOVE_COUNT - 1) { moves[i].is_importing = moves[i].is_importing && moves[i].destination != c }
		C.phase = STOPPED; m = 0; C.replayed = 0; C.asked = 0; C.highest_epoch = 0; C.has_other_owner = false }
#ifdef LOSE_RECORDS
	:: d_step { C.phase == STOPPED && !has_lost_records -> for (i : 0 .. MOVE_COUNT - 1) { C.records[i] = NONE }; has_lost_records = true }
#endif
	:: d_step { C.phase == STOPPED -> C.phase = REPLAYING }
#ifdef UNPAIR
	:: d_step { C.phase == REPLAYING && C.unpaired == 0 -> C.unpaired = BIT((c + 1) % 3) }
	:: d_step { C.phase == REPLAYING && C.unpaired == 0 -> C.unpaired = BIT((c + 2) % 3) }
#endif
	/* The moves are replayed in order, which loses no behavior: each step concerns one move. */
	:: d_step { C.phase == REPLAYING && m < MOVE_COUNT && !TAKES_PART(c, m) && !(C.replayed & BIT(m)) -> C.replayed = C.replayed | BIT(m); m = (m + 1) % MOVE_COUNT }
	:: d_step { C.phase == REPLAYING && TAKES_PART(c, m) && !(C.replayed & BIT(m)) && (C.unpaired & BIT(PEER_OF(c, m)) || ANSWERS(PEER_OF(c, m))) ->
		replay_move(m); m = (m + 1) % MOVE_COUNT }
	:: d_step { C.phase == REPLAYING && C.replayed == ALL_MOVES -> finish_replay() }
#ifndef SKIP_SEARCH
	:: d_step { C.phase == DECIDING && !((C.asked | C.unpaired) & BIT((c + 1) % 3)) && IS_SETTLED((c + 1) % 3) -> search_cluster((c + 1) % 3) }
	:: d_step { C.phase == DECIDING && !((C.asked | C.unpaired) & BIT((c + 2) % 3)) && IS_SETTLED((c + 2) % 3) -> search_cluster((c + 2) % 3) }
	:: d_step { C.phase == DECIDING && (C.asked | C.unpaired | BIT(c)) == 7 -> select_owner() }
#else
	:: d_step { C.phase == DECIDING -> select_owner() }
#endif
	od
}

#define SOURCE clusters[OTHER_END(c)]
#ifdef PROMOTE_STALE_STANDBY
#define IS_CURRENT true
#else
#define IS_CURRENT (C.catalog.promoted_epoch == 0)
#endif
#define CAN_PROMOTE (IS_ACTIVE(C) && C.catalog.has_standby && C.catalog.successor == NONE && C.catalog.owned_epoch + C.catalog.unconfirmed_epochs == 0 && IS_CURRENT)
#if defined(FOLLOW_FORMER_COPY)
#define IS_FENCED_COPY (C.catalog.former_copy != NONE)
#elif defined(FOLLOW_CHANGED_COPY)
#define IS_FENCED_COPY (C.catalog.former_copy != NONE && C.catalog.promoted_epoch == ENDED)
#else
#define IS_FENCED_COPY (C.catalog.former_copy == FENCED)
#endif
#if defined(TAKE_RENAME_FOR_FENCE)
#define HAS_ANSWERED (SOURCE.catalog.has_grant && SOURCE.catalog.former_copy == CHANGED)
#elif defined(SKIP_SUPERSESSION_RECORD)
#define HAS_ANSWERED (SOURCE.phase == RUNNING && SOURCE.catalog.promoted_epoch == ENDED && SOURCE.catalog.successor == NONE)
#else
#define HAS_ANSWERED (SOURCE.phase == RUNNING && SOURCE.recorded_promotion == ENDED && SOURCE.catalog.successor == NONE)
#endif
#ifdef SKIP_PROMOTION_RECORD
#define IS_RECORDED true
#else
#define IS_RECORDED C.recorded_successor
#endif
#define HAS_SUCCESSOR(index) (IS_ACTIVE(clusters[index]) && clusters[index].catalog.successor == USABLE)
#define OWNER_COUNT (IS_WRITABLE(0) + IS_WRITABLE(1) + IS_WRITABLE(2) + HAS_SUCCESSOR(0) + HAS_SUCCESSOR(2))

/* The promotion of the standby in cluster c. */
proctype run_promotion(byte c) {
end:
	do
	/* The command or, after it, the standby has the source supersede its volume. */
	:: d_step { (CAN_PROMOTE || HAS_SUCCESSOR(c) && !C.catalog.is_settled) && SOURCE.catalog.has_grant && IS_WRITABLE(OTHER_END(c)) ->
		SOURCE.catalog.promoted_epoch = ENDED; SOURCE.catalog.owned_epoch = 0; keep_former_copy(SOURCE, true, FENCED) }
#ifdef STOP_FEED
	:: d_step { IS_ACTIVE(C) && C.catalog.has_grant -> C.catalog.has_grant = false; C.recorded_grant = false }
	/* A head must come from the last owner, while it is that or as its fence has left it. */
	:: d_step { IS_ACTIVE(C) && C.catalog.has_grant && (IS_WRITABLE(c) || IS_FENCED_COPY) &&
		(last_owner != c || !IS_WRITABLE(c) && C.catalog.former_copy != FENCED) -> assert(false) }
#endif
	:: d_step { CAN_PROMOTE && HAS_ANSWERED -> C.catalog.successor = UNRECORDED; C.catalog.promoted_epoch = ENDED; C.recorded_standby = true }
#ifdef FORCE
	:: d_step { CAN_PROMOTE && !may_be_unfenced && !has_successor -> C.catalog.successor = UNRECORDED; C.catalog.promoted_epoch = ENDED; may_be_unfenced = true }
#endif
#ifndef SKIP_PROMOTION_RECORD
	:: d_step { IS_ACTIVE(C) && C.catalog.successor != NONE && !C.recorded_successor -> C.recorded_successor = true; C.recorded_promotion = ENDED }
#endif
#ifndef SKIP_SUPERSESSION_RECORD
	:: d_step { IS_ACTIVE(C) && C.catalog.successor == NONE && C.catalog.promoted_epoch > C.recorded_promotion -> C.recorded_promotion = ENDED }
#endif
	:: d_step { IS_ACTIVE(C) && C.catalog.successor == UNRECORDED && IS_RECORDED -> C.catalog.successor = USABLE; has_successor = true }
#ifdef CLAIM
	:: d_step { HAS_SUCCESSOR(c) && HAS_ANSWERED && !C.catalog.is_settled -> C.catalog.is_settled = true }
#endif
	od
}

/* A notice fences an older copy in cluster c. That stores it if it has done so, or knows where the lineage has gone. Senders repeat it. */
#define IS_REPLACED(value, epoch) (epoch > 0 && (value == OVERRULED || value == CLAIMED && epoch < CLAIM_EPOCH))
#define HAS_DEPARTED(value, m) (moves[m].source == c && C.catalog.stages[m] == IMPORTED && IS_REPLACED(value, moves[m].epoch))
#define ACCEPTS(value) (C.phase != STOPPED && !C.catalog.is_leaving && (IS_REPLACED(value, C.catalog.owned_epoch) || \
	C.catalog.notice < value && (C.catalog.promoted_epoch == ENDED || HAS_DEPARTED(value, 0) || HAS_DEPARTED(value, MOVE_COUNT - 1))))
#define NOTICE_OF(index) (clusters[index].phase == STOPPED -> NONE : clusters[index].catalog.notice)

inline apply_notice(value) {
	own = value;
	C.catalog.owned_epoch = (IS_REPLACED(own, C.catalog.owned_epoch) -> 0 : C.catalog.owned_epoch);
	C.catalog.notice = MAX(C.catalog.notice, own);
	C.recorded_notice = MAX(C.recorded_notice, own)
}

proctype run_claims(byte c) {
end:
	do
	:: d_step { claimed_epoch == 0 && C.phase != STOPPED && C.catalog.unconfirmed_epochs != 0 && C.catalog.promoted_epoch == 0 ->
		for (i : 1 .. MAX_EPOCH) { claimed_epoch = (C.catalog.unconfirmed_epochs & BIT(i) -> i : claimed_epoch) }
		claimant = c; C.catalog.notice = CLAIMED;
#ifndef SKIP_CLAIM_RECORD
		C.recorded_notice = CLAIMED;
#endif
		C.catalog.owned_epoch = CLAIM_EPOCH; C.catalog.unconfirmed_epochs = C.catalog.unconfirmed_epochs & ~BIT(claimed_epoch) }
	:: d_step { ACCEPTS(NOTICE_OF((c + 1) % 3)) -> apply_notice(NOTICE_OF((c + 1) % 3)) }
	:: d_step { ACCEPTS(NOTICE_OF((c + 2) % 3)) -> apply_notice(NOTICE_OF((c + 2) % 3)) }
#ifndef SKIP_OVERRULING
	:: d_step { C.catalog.notice == CLAIMED && C.catalog.promoted_epoch == ENDED && ACCEPTS(OVERRULED) -> apply_notice(OVERRULED) }
#endif
	od
}

proctype check_owners() {
end:
	atomic { OWNER_COUNT > 1 + may_be_unfenced + (claimed_epoch > 0) -> assert(false) }
}

init {
	atomic {
		clusters[0].catalog.owned_epoch = 1;
		run run_cluster(0); run run_cluster(1); run run_cluster(2);
		for (i : 0 .. MOVE_COUNT - 1) { run run_move(i) }
#ifdef PROMOTE
		clusters[0].catalog.has_grant = true; clusters[2].catalog.has_standby = true;
		run run_promotion(0); run run_promotion(2);
#endif
#ifdef CLAIM
		run run_claims(0); run run_claims(1); run run_claims(2);
#endif
		run check_owners()
	}
	/* Once nothing can happen, there is one owner: no restore has lost a successor, and the first contact has fenced its source. */
#if defined(UNPAIR) || defined(LOSE_RECORDS)
#elif defined(PROMOTE)
	timeout -> assert(OWNER_COUNT <= 1 && (!has_successor || HAS_SUCCESSOR(0) || HAS_SUCCESSOR(2)))
#else
	/* A claimant that is restored again yields to an owner that its claim then fences. Both copies remain, under other names. */
	timeout -> assert(OWNER_COUNT == 1 || OWNER_COUNT == 0 && claimed_epoch > 0 && restore_count > 1)
#endif
}
