// Package plan makes every scaling decision, as a pure state machine: time,
// observations and messages go in, actions come out. A node and the simulator
// run the same code.
//
// Each node runs one Agent, which plays up to three roles:
//
//	member   every node: reports to its site's planner, and passes its orders on
//	planner  one node in a site: how many instances, on which nodes, fed by whom
//	lead     one node in the fleet: spill, the tree and quota between sites
//
// All of it is soft state, rebuilt from one round of reports. Two planners, or
// none, cost time and nothing else: a node alone spends its room, its slots and
// its quota rights.
package plan
