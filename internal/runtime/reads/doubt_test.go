package reads

import (
	"context"
	"errors"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func underTLS(size int, more ...string) *Record {
	return script{">\x16\x03\x01\x00\x01h", ">" + sealed(200), "<" + sealed(size)}.then(more...).play(99)
}

func TestAnswersThatCannotBeReadAreDoubtedOnceTheyChange(t *testing.T) {
	for name, c := range map[string]struct {
		fn   manifest.Function
		now  *Record
		want int
	}{
		"the same, and a goodbye": {manifest.NewCloned("shop"), underTLS(9000, "<"+sealed(sealedAlertBytes)), 0},
		"a byte less":             {manifest.NewCloned("shop"), underTLS(8999), 1},
		"a longer page":           {manifest.NewCloned("shop"), underTLS(20000), 1},
		"replicas, chatter":       {manifest.New("shop"), underTLS(8900), 0},
		"replicas, a page":        {manifest.New("shop"), underTLS(5000), 1},
		"replicas, more data":     {manifest.New("shop"), underTLS(20000), 0},
	} {
		c.fn.Start.Reads = underTLS(9000).Accepted(nil)
		if got := c.now.Doubts(c.fn); len(got) != c.want {
			t.Errorf("%s: the doubts are %v", name, got)
		}
	}
}

func TestOnlyAStartThatFailsForWantOfAHostShowsThatItIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		does         func(r *Record, outlast func())
		needed, kept bool
	}{
		"exits":             {func(r *Record, _ func()) { r.Follow("host:1").End() }, true, true},
		"waits":             {func(r *Record, outlast func()) { r.Follow("host:1").End(); outlast() }, true, false},
		"carries on":        {func(r *Record, _ func()) { r.Follow("host:1").End(); r.Seal() }, false, false},
		"exits before that": {func(*Record, func()) {}, false, false},
	} {
		ctx, outlast := context.WithCancel(t.Context())
		now, fn := underTLS(5000), manifest.NewCloned("shop")
		now.Seal()
		needed := now.TryWithout(ctx, []string{"host:1"}, func(ctx context.Context) error {
			if !From(ctx).Follow("locks:1").Withheld() {
				t.Error("the start reaches a host at which it could leave something behind")
			}
			From(ctx).Begin()
			c.does(From(ctx), outlast)
			return errors.New("it has ended")
		})
		outlast()
		fn.Start.Reads = underTLS(4000).Accepted(now.Accepted(nil))
		if kept := len(underTLS(3000).Doubts(fn)) == 0; needed != c.needed || kept != c.kept {
			t.Errorf("a server that %s needs the host: %v, and at later starts: %v", name, needed, kept)
		}
	}
}
