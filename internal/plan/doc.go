// Package plan holds what the planners say to each other, and what they are all told.
// Every scaling decision is made below it, by pure state machines: time, observations
// and messages go in, and orders come out. A node and the simulator run the same code.
//
//	member  every node: what it reports, and which orders it takes
//	site    one node in a site: how many instances, on which nodes, fed by whom
//	fleet   one node in the fleet, the lead: spill, copies and quota between sites
//	agent   picks who plays those roles, and carries their messages
//
// The first three know nothing of each other. Their state is soft, and one round of
// reports rebuilds it. Two planners, or none, cost time and nothing else: a node alone
// spends its room, its slots and its quota rights. docs/planner.md has the rules.
package plan
