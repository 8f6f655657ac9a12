/*
 * Garbage collection of one block that expires and is revived by a
 * deduplicating write or by a restore, while two coordinators run a cycle each.
 *
 * A put needs one of two nodes, which stands for three of five. Node 1 starts
 * outside the block's partition, may become a holder, and then takes over the
 * copy of node 0. Every process may pause between any two statements.
 *
 * With DIRECT_WRITE, the writer logs only the block's hash, under a GC hold,
 * while another node presumes it dead and publishes its log.
 *
 * Property: while a root, a pin or the log names the block, some node stores it.
 *
 * Not modeled: index trees, several shards, the catalog's replication.
 */

#define STORE_COUNT 2
#define NO_SESSION 0
#define NO_HOLD 255
#define minimum(a, b) (a < b -> a : b)

/* The catalog. Each atomic access is one transaction. */
byte generation, floor;
bool root_names_block, pin_names_block;
bool is_holder[STORE_COUNT];
byte hold = NO_HOLD;
bool has_writer_hold_id;
bool is_segment_open = true;

/* Durable state of the nodes. */
bool log_names_block;
bool is_stored[STORE_COUNT];
byte stamp[STORE_COUNT];

/* Volatile state of the nodes. */
typedef Session {
	byte id;
	bool covers_block;	/* The node is a holder in the cycle's table. */
	bool is_marked
}
Session session[STORE_COUNT];

inline put_block(node, put_stamp) {
	if
	:: !is_stored[node] -> is_stored[node] = true; stamp[node] = put_stamp
#ifndef SKIP_STAMP_RAISE
	:: is_stored[node] && stamp[node] < put_stamp -> stamp[node] = put_stamp
#endif
	:: else
	fi
}

inline delete_block_if(node, condition) {
	if
	:: condition -> is_stored[node] = false; stamp[node] = 0
	:: else
	fi
}

inline put_on_any_holder() {
	put_generation = generation;
	atomic {
		if
		:: true -> put_block(0, put_generation)
		:: is_holder[1] -> put_block(1, put_generation)
		fi
	}
}

proctype Writer() {
	byte put_generation;
	put_on_any_holder();
	atomic {
		if
#ifndef SKIP_FLOOR_CHECK
		:: put_generation < floor	/* The publish is refused. */
#endif
		:: else -> root_names_block = true
		fi;
		put_generation = 0
	}
}

inline publish_log() {
	root_names_block = root_names_block || log_names_block;
	log_names_block = false
}

inline release_hold() {
	hold = NO_HOLD;
	has_writer_hold_id = false
}

proctype DirectWriter() {
	byte put_generation;
	bool was_put;
acquire:
	put_generation = generation;
	atomic {
		if
#ifndef SKIP_HOLD_FLOOR_CHECK
		:: put_generation < floor -> goto acquire
#endif
		:: else -> hold = minimum(hold, put_generation); has_writer_hold_id = true
		fi
	}
	if
#ifdef SKIP_PUT_AFTER_LOST_HOLD
	:: was_put
#endif
	:: atomic { put_block(0, put_generation) }	/* The pool client has seen no newer generation. */
	:: put_on_any_holder()
	fi;
	was_put = true;
	do
	:: atomic { is_segment_open -> log_names_block = true; break }
#ifdef REOPEN_WITHOUT_HOLD
	:: atomic { !is_segment_open -> is_segment_open = true }
#else
	:: atomic { !is_segment_open && has_writer_hold_id -> is_segment_open = true }
	:: !is_segment_open && !has_writer_hold_id -> goto acquire
#endif
	od;
#ifdef ADVANCE_HOLD_PAST_LOG
	put_generation = generation;
#endif
	hold = (has_writer_hold_id -> put_generation : hold);
#ifdef RELEASE_HOLD_BEFORE_PUBLISH
	atomic { release_hold() }
#endif
	atomic { publish_log() }
	atomic { release_hold() }
}

proctype Recovery() {
	byte put_generation;
	bool tail_names_block;
	atomic { is_segment_open = false; tail_names_block = log_names_block }
	if
	:: atomic {
		if
		:: tail_names_block -> publish_log()
		:: else
		fi;
		if
#ifndef RELEASE_HOLD_OF_OPEN_LOG
		:: is_segment_open
#endif
		:: else -> release_hold()
		fi
	}
	:: true ->	/* The pool is full, so the tail stays in the log and the hold is renewed. */
		if
#ifndef RENEW_HOLD_WITHOUT_PUT
		:: tail_names_block -> put_on_any_holder()
#endif
		:: else -> put_generation = generation
		fi;
		atomic {
			if
			:: !is_segment_open && hold != NO_HOLD ->
#ifndef RENEW_HOLD_WITH_SAME_ID
				has_writer_hold_id = false;
#endif
				hold = put_generation
			:: else
			fi
		}
	fi
}

proctype Retention() {
	root_names_block = false
}

proctype Restore() {
	bool source_names_block;
	atomic {
		source_names_block = root_names_block;
#ifndef SKIP_PIN
		pin_names_block = source_names_block
#endif
	}
	if
	:: pin_names_block = false	/* The owner was presumed dead. */
	:: skip
	fi;
	atomic {
#if !defined(SKIP_PIN) && !defined(SKIP_PIN_CHECK)
		source_names_block = pin_names_block;
#endif
		root_names_block = root_names_block || source_names_block;
		pin_names_block = false
	}
}

proctype Handoff() {
	byte sent_stamp;
	is_holder[1] = true;
end:	atomic { is_stored[0] -> sent_stamp = stamp[0] }
	atomic { put_block(1, sent_stamp) }
#ifdef SKIP_STAMP_RECHECK
	atomic { delete_block_if(0, is_stored[0]) }
#else
	atomic { delete_block_if(0, stamp[0] <= sent_stamp) }
#endif
}

proctype Restart() {
	atomic {
		session[0].is_marked = false;
#ifndef SWEEP_AFTER_RESTART
		session[0].id = NO_SESSION
#endif
	}
}

#ifdef SWEEP_NEW_PARTITIONS
#define has_all_marks(node) (session[node].id == cycle && is_holder[node])
#else
#define has_all_marks(node) (session[node].id == cycle && session[node].covers_block)
#endif
#define is_garbage(node) (has_all_marks(node) && !session[node].is_marked && stamp[node] < sweep_limit)

inline raise_floor() {
	floor = (floor < cycle -> cycle : floor)
}

inline read_hold() {
#ifdef IGNORE_HOLD
	sweep_limit = cycle
#else
	sweep_limit = minimum(cycle, hold)
#endif
}

inline read_roots() {
#if defined(READ_ROOTS_AT_TWO_REVISIONS)
	atomic { is_reachable = root_names_block; read_hold() }
	is_reachable = is_reachable || pin_names_block
#elif defined(READ_HOLD_AFTER_ROOTS)
	is_reachable = root_names_block || pin_names_block;
	read_hold()
#else
	atomic { is_reachable = root_names_block || pin_names_block; read_hold() }
#endif
}

inline sweep_node(node) {
#ifdef SKIP_HASH_LOCK
	was_garbage = is_garbage(node);
	atomic { delete_block_if(node, was_garbage) }
#else
	atomic { delete_block_if(node, is_garbage(node)) }
#endif
}

inline mark_and_sweep(node) {
	if
	:: atomic { session[node].id == cycle -> session[node].is_marked = is_reachable && session[node].covers_block }
		sweep_node(node)
	:: true ->	/* The marks are lost or refused. */
#ifdef SWEEP_WITH_INCOMPLETE_MARKS
		sweep_node(node)
#endif
	fi
}

proctype Coordinator() {
	byte cycle, sweep_limit, node;
	bool is_reachable, was_garbage;

	atomic { generation++; cycle = generation }
#ifdef READ_ROOTS_BEFORE_FLOOR
	read_roots();
	raise_floor();
#else
	raise_floor();
	read_roots();
#endif

	/* Begin. A session replaces that of any other cycle. */
	atomic {
		for (node : 0 .. STORE_COUNT - 1) {
			session[node].id = cycle;
			session[node].covers_block = is_holder[node];
			session[node].is_marked = false
		}
	}
	mark_and_sweep(1);
	mark_and_sweep(0)
}

proctype Monitor() {
end:	atomic { (root_names_block || pin_names_block || log_names_block) && !is_stored[0] && !is_stored[1] -> assert(false) }
}

init {
	atomic {
		is_holder[0] = true;
		is_stored[0] = true;
		root_names_block = true;
		run Monitor();
#ifdef DIRECT_WRITE
		run DirectWriter();
		run Recovery();
#else
		run Writer();
		run Restore();
		run Restart();
#endif
		run Retention();
#ifndef NO_HANDOFF
		run Handoff();
#endif
#ifndef ONE_CYCLE
		run Coordinator();
#endif
		run Coordinator()
	}
}
