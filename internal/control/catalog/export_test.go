package catalog

// Rights returns how many instances of a function this node may run.
func (v *View) Rights(function string) int {
	total := 0
	for _, parcel := range v.Parcels {
		if parcel.Function == function {
			total += parcel.Count
		}
	}
	return total
}
