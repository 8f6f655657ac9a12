/*
 * The start of a catalog member (internal/cluster/voter). REPLACEMENT selects the second of two models.
 */
#ifndef REPLACEMENT

/*
 * Fencing (registration.go).
 *
 * Five processes run Raft. Process CLONE has an older disk of member 0, and starts while process 0
 * keeps running. Any pair may exchange messages or not, which covers every partition. A request and
 * its response are one step, but votes, acknowledgements and reports are counted one at a time.
 * With COLD, processes 3 and 4 stop, and the disk of process 4 may revert.
 *
 * A log is the position of its last entry. A leader appends one entry when it is elected, and one barrier.
 */

#define CLONE 5
#define NONE 7
#define QUORUM 3
#ifndef CAMPAIGN_COUNT
#define CAMPAIGN_COUNT 1
#endif
#define MEMBER(process) ((process) % CLONE)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define FIRST_POSITION(term) (2 * (term) - 1)

mtype = { STOPPED, FOLLOWER, CANDIDATE, LEADER };

typedef Process {
	mtype role = FOLLOWER;
	byte term = 1;
	byte position;
	/* The members that have voted for a candidate, or acknowledged a leader's position. */
	byte counted;
	bool has_voted = true;
	bool knows_registration
}

Process processes[6];
/* prefixes[position] has a bit for each position in the log that ends there. */
byte prefixes[8] = 1;
byte committed_position, barrier_position, campaign_count;
byte terms_with_leader = 2;
byte registrar = NONE;
/* The survey of the cold start: who has answered, and the highest term among them. */
byte answered, surveyed_term;

#define P processes[sender]
#define Q processes[receiver]

inline enter_term(process, new_term) {
	processes[process].role = FOLLOWER;
	processes[process].term = new_term;
	processes[process].has_voted = false;
	processes[process].counted = 0
}

inline append_entry(new_position) {
	prefixes[new_position] = prefixes[P.position] | 1 << (new_position);
	P.position = new_position;
	P.counted = 1 << MEMBER(sender)
}

inline start_campaign() {
	campaign_count++;
	P.term++;
	P.role = CANDIDATE;
	P.has_voted = true;
	P.counted = 1 << MEMBER(sender)
}

inline request_vote() {
	if
	:: !Q.has_voted && P.position >= Q.position ->
		Q.has_voted = true;
		P.counted = P.counted | 1 << MEMBER(receiver)
	:: else
	fi;
	if
	:: COUNT(P.counted) >= QUORUM ->
		assert(!(terms_with_leader >> P.term & 1));
		terms_with_leader = terms_with_leader | 1 << P.term;
		P.role = LEADER;
		append_entry(FIRST_POSITION(P.term))
	:: else
	fi
}

inline replicate_log() {
	/* Raft panics if a member lacks an entry that the leader has counted for it. */
	assert(!(P.counted >> MEMBER(receiver) & 1) || Q.position == P.position);
	Q.role = FOLLOWER;
	Q.counted = 0;
	Q.position = P.position;
	P.counted = P.counted | 1 << MEMBER(receiver);
	if
	:: COUNT(P.counted) >= QUORUM && P.position > committed_position ->
		assert(prefixes[P.position] >> committed_position & 1);
		committed_position = P.position
	:: COUNT(P.counted) >= QUORUM && P.position <= committed_position ->
		assert(prefixes[committed_position] >> P.position & 1)
	:: else
	fi
}

#ifdef SKIP_FENCING
#define IS_FENCED false
#else
#define IS_FENCED ((sender == 0 || receiver == 0) && (P.knows_registration || Q.knows_registration))
#endif

inline exchange_messages() {
#ifndef SKIP_PROPAGATION
	P.knows_registration = P.knows_registration || Q.knows_registration;
	Q.knows_registration = P.knows_registration;
#endif
	if
	:: IS_FENCED
	:: !IS_FENCED && Q.term > P.term -> enter_term(sender, Q.term)
	:: else ->
		if
		:: P.term > Q.term -> enter_term(receiver, P.term)
		:: else
		fi;
		if
		:: P.role == CANDIDATE -> request_vote()
		:: else -> replicate_log()
		fi
	fi
}

inline register_at_leader() {
	registrar = sender;
	P.knows_registration = true;
#ifndef SKIP_BARRIER
	append_entry(P.position + 1);
#endif
	barrier_position = P.position
}

inline start_on_copy() {
	processes[CLONE].knows_registration = true;
	processes[CLONE].position = barrier_position;
	enter_term(CLONE, (barrier_position + 1) / 2)
}

inline answer_survey() {
	answered = answered | 1 << sender;
#ifndef REGISTER_AFTER_SURVEY
	P.knows_registration = true;
#endif
	surveyed_term = (P.term > surveyed_term -> P.term : surveyed_term)
}

/* Processes 1 and 2 run, so the most complete of the three stopped ones completes the quorum. */
inline start_on_own_log() {
	answered = 1;
	P.knows_registration = true;
	enter_term(sender, surveyed_term + 1);
	surveyed_term = 0
}

#define IS_SURVEY_COMPLETE (answered == 30)
#define IS_MOST_COMPLETE (P.position >= processes[3].position && P.position >= processes[4].position)

#define EXCHANGE_WITH(other) \
	:: d_step { \
		(P.role == CANDIDATE || P.role == LEADER) && MEMBER(other) != MEMBER(sender) && processes[other].role != STOPPED -> \
		receiver = other; exchange_messages(); receiver = 0 \
	}

proctype run_process(byte sender) {
	byte receiver;
end:
	do
	EXCHANGE_WITH(0) EXCHANGE_WITH(1) EXCHANGE_WITH(2) EXCHANGE_WITH(3) EXCHANGE_WITH(4) EXCHANGE_WITH(CLONE)
	:: d_step { P.role == FOLLOWER && campaign_count < CAMPAIGN_COUNT -> start_campaign() }
#ifdef COLD
	:: d_step { (sender == 3 || sender == 4) && P.role != STOPPED && answered == 0 -> P.role = STOPPED; P.counted = 0 }
	:: d_step { sender == 4 && P.role == STOPPED && answered == 0 -> P.position = 0; P.term = 1 }
	:: d_step { MEMBER(sender) != 0 && !(answered & (1 | 1 << sender)) && (sender < 3 || P.role == STOPPED) && P.role != LEADER -> answer_survey() }
	:: d_step { P.role == STOPPED && IS_SURVEY_COMPLETE && IS_MOST_COMPLETE -> start_on_own_log() }
#else
	:: d_step { P.role == LEADER && MEMBER(sender) != 0 && registrar == NONE -> register_at_leader() }
	:: d_step { sender == registrar && P.role == LEADER && P.position == barrier_position && COUNT(P.counted) >= QUORUM && processes[CLONE].role == STOPPED -> start_on_copy() }
#endif
	od
}

init {
	byte sender;
	atomic {
		processes[CLONE].role = STOPPED;
		select (sender : 0 .. 1);
		P.role = LEADER;
		append_entry(FIRST_POSITION(1));
		for (sender : 0 .. CLONE) {
			run run_process(sender)
		}
	}
}

#else

/*
 * A cold start after voters were replaced (release.go, markers.go).
 *
 * Nodes 0 to 4 are the first voters. Each commit adds a voter, removes one or changes a record, and reaches any quorum.
 * All nodes then stop. Two voters may revert to any earlier image, marker included, or lose their disks.
 * Any number of retired nodes may lose theirs too, with or without the marker. Any set of nodes then starts.
 * Learners, elections and declarations are left out.
 */

#define NODE_COUNT 6
#define COMMIT_COUNT 3
#define HAS(mask, node) ((mask) >> (node) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4) + HAS(mask, 5))
#define FINAL_VOTERS voters[last_index]

/* voters[index] is the configuration after that commit, and last_additions[index] the last commit up to it that added a voter. */
byte voters[COMMIT_COUNT + 1] = 31;
byte last_additions[COMMIT_COUNT + 1];
byte last_index;
byte log_ends[NODE_COUNT];

init {
	byte node, holders, stopped, next_node = 5, loss_count, image_index, newest_index, lost, unmarked;
	do
	:: atomic {
		last_index < COMMIT_COUNT ->
		voters[last_index + 1] = FINAL_VOTERS;
		last_additions[last_index + 1] = last_additions[last_index];
		if
		:: next_node < NODE_COUNT && COUNT(FINAL_VOTERS) < 6 ->
			voters[last_index + 1] = FINAL_VOTERS | 1 << next_node;
			last_additions[last_index + 1] = last_index + 1;
			next_node++
		:: COUNT(FINAL_VOTERS) > 4 ->
			select (node : 0 .. NODE_COUNT - 1);
			voters[last_index + 1] = FINAL_VOTERS & ~(1 << node);
			/* A running voter is removed only while five others run. */
			stopped = (COUNT(FINAL_VOTERS) < 6 -> 1 << node : 0)
		:: true
		fi;
		for (node : 0 .. NODE_COUNT - 1) {
			if
			:: HAS(FINAL_VOTERS & ~stopped, node) -> holders = holders | 1 << node
			:: true
			fi
		}
		if
		:: COUNT(holders) != COUNT(FINAL_VOTERS) / 2 + 1 -> goto finish
		:: else
		fi;
		last_index++;
		for (node : 0 .. NODE_COUNT - 1) {
			log_ends[node] = (HAS(holders, node) -> last_index : log_ends[node])
		}
		node = 0; holders = 0; stopped = 0
	}
	:: break
	od;
	atomic {
		/* log_ends of a lost node is what its marker is derived from. */
		for (node : 0 .. next_node - 1) {
			if
			:: true
			:: !HAS(voters[0], node) -> stopped = stopped | 1 << node
			:: loss_count < 2 && log_ends[node] > 0 ->
				loss_count++;
				select (image_index : 0 .. log_ends[node] - 1);
				log_ends[node] = image_index;
				image_index = 0
			:: loss_count < 2 || !HAS(FINAL_VOTERS, node) ->
				loss_count = loss_count + HAS(FINAL_VOTERS, node);
				lost = lost | 1 << node;
				if
				:: unmarked = unmarked | 1 << node
				:: true
				fi
			fi;
			if
			:: !HAS(stopped | lost, node) && log_ends[node] > newest_index -> newest_index = log_ends[node]
			:: else
			fi
		}
		for (node : 0 .. NODE_COUNT - 1) {
			if
			:: HAS(voters[newest_index] & stopped, node) -> goto finish
			:: HAS(voters[newest_index] & lost, node) ->
				if
#ifdef SKIP_RELEASE
				:: true
#endif
#ifdef TRUST_ANY_MARKER
				:: !HAS(unmarked, node)
#endif
				:: !HAS(unmarked, node) && last_additions[log_ends[node]] <= newest_index
				/* The administrator knows that no voter was added. */
				:: !(FINAL_VOTERS & ~voters[newest_index])
				:: else -> goto finish
				fi
			:: else
			fi
		}
		assert(newest_index == last_index)
	}
finish:
	skip
}

#endif
