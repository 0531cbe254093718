// Package share divides a whole number fairly among claims.
package share

// A Claim gets at least Floor, and no more than Cap unless Floor is higher.
// Between the two, claims rise together in proportion to Weight.
type Claim struct {
	Floor, Cap int
	Weight     float64 // 0 means 1
}

func (c Claim) at(level float64) int {
	if c.Weight > 0 {
		level *= c.Weight
	}
	return max(c.Floor, int(min(level, float64(c.Cap))))
}

// Divide returns each claim's share of total. The shares sum to more than
// total if the floors do, and to less if the caps do. What cannot be divided
// evenly goes to the earlier claims.
func Divide(total int, claims []Claim) []int {
	low, high := 0.0, 1.0
	for _, c := range claims {
		reach := float64(c.Cap + 1)
		if c.Weight > 0 {
			reach /= c.Weight
		}
		high = max(high, reach)
	}
	switch {
	case sum(claims, high) <= total:
		low = high
	case sum(claims, low) >= total:
		high = low
	}
	for high-low > 1e-4*high {
		if middle := (low + high) / 2; sum(claims, middle) <= total {
			low = middle
		} else {
			high = middle
		}
	}
	shares := make([]int, len(claims))
	left := total - sum(claims, low)
	for i, c := range claims {
		shares[i] = c.at(low)
		extra := max(0, min(left, c.at(high)-shares[i]))
		shares[i] += extra
		left -= extra
	}
	return shares
}

func sum(claims []Claim, level float64) int {
	total := 0
	for _, c := range claims {
		total += c.at(level)
	}
	return total
}
