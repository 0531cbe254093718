package gateway

import (
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/abi"
)

func TestAnswerWithOurCookieIsForNoSharedCache(t *testing.T) {
	given := []abi.Field{
		{Name: "cache-control", Value: `Public, s-maxage=600, max-age=60, private="a, b"`}, {Name: "Cache-Control ", Value: "immutable"},
		{Name: "CDN-Cache-Control", Value: "max-age=600"}, {Name: "Surrogate-Control", Value: "max-age=600"},
		{Name: "X-Accel-Expires", Value: "600"}, {Name: "ETag", Value: `"1"`},
	}
	want := []abi.Field{{Name: "ETag", Value: `"1"`}, {Name: "Cache-Control", Value: "private, max-age=60, immutable"}}
	if got := forOneBuyer(given); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
