package preflight

import "iter"

// pieceLength is how many characters two words must share to be compared further.
// Ids of which a part is the time are never equal as a whole.
const pieceLength = 10

// A history is the words of each request that one clone answered.
type history [][]word

// historyOf leaves out what the first two requests agree on, which cannot be an id. Of the
// rest it keeps the beginning of each message, since every character costs an entry in a map.
func historyOf(exchanges []exchange) (h history) {
	const messageBytes, requestBytes = 16 << 10, 48 << 10
	constant := map[word]bool{}
	for _, w := range exchanges[0].words() {
		constant[w] = false
	}
	for _, w := range exchanges[1].words() {
		if _, seen := constant[w]; seen {
			constant[w] = true
		}
	}
	for _, e := range exchanges {
		var kept []word
		spent, total := map[string]int{}, 0
		for _, w := range e.words() {
			if !constant[w] && spent[w.message] < messageBytes && total < requestBytes {
				spent[w.message], total = spent[w.message]+len(w.text), total+len(w.text)
				kept = append(kept, w)
			}
		}
		h = append(h, kept)
	}
	return h
}

// A repeat is a word of the first clone, of which the second gave a part or all.
type repeat struct {
	word, other string
	shared      string
	request     int // of the second clone
}

// A series is what repeated in one place: one repeat for a request at most, and
// in the same order in both clones. A generator that was cloned gives a long one.
// Values picked at random from the same list meet too, but in no order.
type series struct {
	field
	repeats []repeat
}

// pieces yields the parts by which a word is recognised, each with its offset.
func pieces(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for at := range max(len(text)-pieceLength, 0) + 1 {
			if !yield(at, text[at:min(at+pieceLength, len(text))]) {
				return
			}
		}
	}
}

// A key identifies a piece. A short word, such as 7, means something only in its
// field; a long one may have moved to another in a clone that drew one id more.
type key struct {
	field
	piece string
}

func keyOf(w word, piece string) key {
	if len(piece) < pieceLength {
		return key{w.field, piece}
	}
	return key{piece: piece}
}

// A sighting is where a piece was first seen.
type sighting struct {
	word        string
	at, request int
}

// fresh returns the pieces that came up in one request and in no other.
func (h history) fresh() map[key]sighting {
	first, stale := map[key]sighting{}, map[key]bool{}
	for request, words := range h {
		for _, w := range words {
			for at, piece := range pieces(w.text) {
				k := keyOf(w, piece)
				if earlier, seen := first[k]; seen && earlier.request != request {
					stale[k] = true
					delete(first, k)
				} else if !seen && !stale[k] {
					first[k] = sighting{w.text, at, request}
				}
			}
		}
	}
	return first
}

// findSeries returns, for each place, what changed from request to request and
// repeated across two clones. A place is a field and a rank among its changing words.
func findSeries(a, b history) []series {
	type place struct {
		field
		rank int
	}
	var all []series
	index := map[place]int{}
	freshA, freshB := a.fresh(), b.fresh()
	for _, words := range a {
		ranks := map[field]int{}
		for _, w := range words {
			best, changes := match(w, freshA, freshB)
			if !changes {
				continue
			}
			at := place{w.field, ranks[w.field]}
			ranks[w.field]++
			if best.shared == "" {
				continue
			}
			if _, known := index[at]; !known {
				index[at], all = len(all), append(all, series{field: w.field})
			}
			all[index[at]].repeats = append(all[index[at]].repeats, best)
		}
	}
	for i := range all {
		all[i].repeats = longestInOrder(all[i].repeats)
	}
	return all
}

// match finds the longest part of a word that is fresh in both clones.
func match(w word, own, others map[key]sighting) (best repeat, changes bool) {
	covered := 0 // the end of the last match, within which no longer one begins
	for at, piece := range pieces(w.text) {
		k := keyOf(w, piece)
		if _, fresh := own[k]; !fresh {
			continue
		}
		changes = true
		other, shared := others[k]
		if !shared || at+len(piece) <= covered {
			continue
		}
		from, shift := at, other.at-at
		for from > 0 && from+shift > 0 && w.text[from-1] == other.word[from+shift-1] {
			from--
		}
		for covered = at; covered < len(w.text) && covered+shift < len(other.word) && w.text[covered] == other.word[covered+shift]; {
			covered++
		}
		if covered-from > len(best.shared) {
			best = repeat{w.text, other.word, w.text[from:covered], other.request}
		}
	}
	return best, changes
}

// longestInOrder returns the longest subsequence whose requests rise.
func longestInOrder(repeats []repeat) (longest []repeat) {
	ending := make([][]repeat, len(repeats))
	for i, r := range repeats {
		var before []repeat
		for j := range i {
			if repeats[j].request < r.request && len(ending[j]) > len(before) {
				before = ending[j]
			}
		}
		if ending[i] = append(before[:len(before):len(before)], r); len(ending[i]) > len(longest) {
			longest = ending[i]
		}
	}
	return longest
}
