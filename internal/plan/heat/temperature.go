package heat

// Temperature sums a report up for people: it is the share of its rating as a
// destination that the node has lost by being in use, from 0 to 1.
func Temperature(r Report) float64 {
	idle := Report{Room: r.Room, FreeRoom: r.Room, Slots: r.Slots, FreeSlots: r.Slots, Cores: r.Cores, IdleCPU: 1}
	r.FreeMemory = 0 // what is enough depends on the image
	return min(1, max(0, 1-Destination(Candidate{Report: r}).Score/Destination(Candidate{Report: idle}).Score))
}
