package report

// A forest is a list of holders arranged by parent.
type forest struct {
	holders  []Holder
	roots    []int
	children [][]int // by holder
	depth    int     // the most hops from a root
}

// newForest tolerates what a faulty run leaves behind. A holder whose parent
// is not listed is a root. So is one in each ring of holders, which arises
// when nodes that share stripes each got most of the image from the other.
func newForest(holders []Holder) forest {
	f := forest{holders: holders, children: make([][]int, len(holders))}
	index := make(map[string]int, len(holders))
	for i, h := range holders {
		index[h.Node] = i
	}
	claimed := make([][]int, len(holders))
	var unparented []int
	for i, h := range holders {
		if parent, ok := index[h.Parent]; ok && h.Parent != "" {
			claimed[parent] = append(claimed[parent], i)
		} else {
			unparented = append(unparented, i)
		}
	}
	placed := make([]bool, len(holders))
	var place func(i, depth int)
	place = func(i, depth int) {
		placed[i], f.depth = true, max(f.depth, depth)
		for _, child := range claimed[i] {
			if !placed[child] {
				f.children[i] = append(f.children[i], child)
				place(child, depth+1)
			}
		}
	}
	for _, i := range unparented {
		f.roots = append(f.roots, i)
		place(i, 0)
	}
	for i := range holders {
		if !placed[i] {
			f.roots = append(f.roots, i)
			place(i, 0)
		}
	}
	return f
}
