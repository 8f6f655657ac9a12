/*
 * Garbage collection of one block that expires and is revived by a
 * deduplicating write or by a restore, while two coordinators run a cycle each.
 *
 * A put needs one of two nodes, which stands for three of five. Node 1 starts
 * outside the block's partition, may become a holder, and then takes over the
 * copy of node 0. Every process may pause between any two statements.
 *
 * Property: while a root or a pin names the block, some node stores it.
 *
 * Not modeled: index trees, several shards, the catalog's replication.
 */

#define STORE_COUNT 2
#define NO_SESSION 0

/* The catalog. Each atomic access is one transaction. */
byte generation, floor;
bool root_names_block, pin_names_block;
bool is_holder[STORE_COUNT];

/* Durable state of the nodes. */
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

proctype Writer() {
	byte put_generation;
	put_generation = generation;
	atomic {
		if
		:: true -> put_block(0, put_generation)
		:: is_holder[1] -> put_block(1, put_generation)
		fi
	}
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
#define is_garbage(node) (has_all_marks(node) && !session[node].is_marked && stamp[node] < cycle)

inline raise_floor() {
	floor = (floor < cycle -> cycle : floor)
}

inline read_roots() {
#ifdef READ_ROOTS_AT_TWO_REVISIONS
	is_reachable = root_names_block;
	is_reachable = is_reachable || pin_names_block
#else
	is_reachable = root_names_block || pin_names_block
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
	byte cycle, node;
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
end:	atomic { (root_names_block || pin_names_block) && !is_stored[0] && !is_stored[1] -> assert(false) }
}

init {
	atomic {
		is_holder[0] = true;
		is_stored[0] = true;
		root_names_block = true;
		run Monitor();
		run Writer();
		run Retention();
		run Restore();
		run Handoff();
		run Restart();
		run Coordinator();
		run Coordinator()
	}
}
