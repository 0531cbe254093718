package quota

// Surplus says how many of the minted rights to destroy now, when some are
// stranded on nodes that cannot be reached.
//
// If those alone fill the quota, it could be met only by stopping the function,
// or not at all. The other nodes then come down to the quota by themselves, and
// the rest waits. No right is made, so the former quota holds meanwhile.
func Surplus(minted, quota, stranded int) int {
	if stranded >= quota {
		minted -= stranded
	}
	return max(0, minted-quota)
}
