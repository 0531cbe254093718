package share

import (
	"testing"

	"pgregory.net/rapid"
)

func TestDivideIsExactAndFair(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		claims := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Claim {
			return Claim{Floor: rapid.IntRange(0, 20).Draw(t, "floor"), Cap: rapid.IntRange(0, 200).Draw(t, "cap")}
		}), 0, 30).Draw(t, "claims")
		total := rapid.IntRange(-5, 3000).Draw(t, "total")
		shares := Divide(total, claims)
		floors, caps, given := 0, 0, 0
		for i, c := range claims {
			floors, caps, given = floors+c.Floor, caps+max(c.Floor, c.Cap), given+shares[i]
			if shares[i] < c.Floor || shares[i] > max(c.Floor, c.Cap) {
				t.Fatalf("claim %+v got %d", c, shares[i])
			}
			for j, other := range claims {
				if shares[i] > c.Floor && shares[j] < other.Cap && shares[i] > shares[j]+1 {
					t.Fatalf("%+v got %d while %+v got %d", c, shares[i], other, shares[j])
				}
			}
		}
		if want := min(max(total, floors), caps); given != want {
			t.Fatalf("gave %d, want %d", given, want)
		}
	})
}
