/*
 * Recovery of one erasure-coded log record, as in experiments/erasurelog. The product does not use it.
 *
 * The writer sends one fragment to each of five members, any three of which decode the
 * record, and may send full copies at any time. Two restarts lose a member's data.
 * Sets of members are bit masks. log.pml covers prefixes, segments and reads.
 *
 * Properties:
 *   1. A closed segment includes the record if it is acknowledged.
 *   2. The record is readable if it is acknowledged, or included in a closed segment.
 */

#define ALL_MEMBERS 31
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_READABLE(fragment_set, copy_set) ((copy_set) || COUNT(fragment_set) >= 3)

#ifdef ACKNOWLEDGE_FOUR_FRAGMENTS
#define IS_DURABLE (COUNT(fragment_replies) >= 4 || COUNT(copy_replies) >= 3)
#elif defined(ACKNOWLEDGE_MIXED_QUORUM)
#define IS_DURABLE (copy_replies && COUNT(fragment_replies | copy_replies) >= 4)
#else
#define IS_DURABLE ((fragment_replies | copy_replies) == ALL_MEMBERS || COUNT(copy_replies) >= 3)
#endif

byte writable = ALL_MEMBERS, restarted, fragments, copies;
byte fragment_replies, copy_replies;
bool is_acknowledged, is_closed, is_included;

inline check_properties() {
	assert(!(is_acknowledged && is_closed) || is_included);
	assert(!(is_acknowledged || is_closed && is_included) || IS_READABLE(fragments, copies))
}

inline select_member(member) {
	select (member : 0 .. 4);
	member = 1 << member
}

active proctype Writer() {
	byte member;
end_loop:
	do
	:: atomic {
		select_member(member);
		member = member & writable;
		if
		:: fragments = fragments | member; fragment_replies = fragment_replies | member
		:: copies = copies | member; copy_replies = copy_replies | member
		fi;
		/* A copy supersedes the member's fragment. */
		fragments = fragments & (ALL_MEMBERS ^ copies);
		fragment_replies = fragment_replies & (ALL_MEMBERS ^ copy_replies);
		member = 0; is_acknowledged = IS_DURABLE;
		check_properties()
	}
	od
}

active proctype Faults() {
	byte member, loss_count;
end_loop:
	do
	:: atomic {
		COUNT(restarted) < 3 -> select_member(member);
		restarted = restarted | member;
		member = ALL_MEMBERS ^ member;
		writable = writable & member;
		if
		:: loss_count < 2 -> loss_count++; fragments = fragments & member; copies = copies & member
		:: skip
		fi;
		member = 0;
		check_properties()
	}
	od
}

active proctype Recovery() {
	byte member, replied, complete, reported_fragments, reported_copies;

	/* The members are symmetric, so they reply to the seal in order. */
	do
	:: d_step {
		COUNT(complete) < 3 && replied != ALL_MEMBERS ->
		member = replied + 1;
		writable = writable & (ALL_MEMBERS ^ member);
		replied = replied | member;
#ifdef TRUST_RESTARTED_MEMBERS
		complete = complete | member;
#else
		complete = complete | (member & (ALL_MEMBERS ^ restarted));
#endif
		reported_fragments = reported_fragments | (fragments & member);
		reported_copies = reported_copies | (copies & member);
		member = 0
	}
	:: else -> break
	od;

	/* Of three complete members, either all have a fragment, or one proves that five were never synced. */
	atomic {
#ifdef INCLUDE_ANY_FRAGMENT
		is_included = (reported_fragments | reported_copies) != 0;
#else
		is_included = IS_READABLE(reported_fragments, reported_copies);
#endif
		/* Otherwise the recovery would wait forever for data that was never written. */
		assert(!is_included || IS_READABLE(fragment_replies, copy_replies));
		replied = 0; complete = 0
	}

#ifdef COUNT_FRAGMENTS_AS_COPIES
#define IS_REDUNDANT (COUNT(reported_fragments | reported_copies) >= 3)
#else
#define IS_REDUNDANT ((reported_fragments | reported_copies) == ALL_MEMBERS || COUNT(reported_copies) >= 3)
#endif
end_copy:
	do
	:: atomic {
		is_included && !IS_REDUNDANT && IS_READABLE(fragments, copies) ->
		select_member(member);
		copies = copies | member; reported_copies = reported_copies | member;
		fragments = fragments & (ALL_MEMBERS ^ member); reported_fragments = reported_fragments & (ALL_MEMBERS ^ member);
		member = 0
	}
	:: !is_included || IS_REDUNDANT -> break
	od;
	atomic {
		is_closed = true; reported_fragments = 0; reported_copies = 0;
		check_properties()
	}
}
