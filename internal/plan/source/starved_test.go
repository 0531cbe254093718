package source

import (
	"math/rand/v2"
	"testing"
	"time"
)

// starvedImport returns the images that enter a site of four, three of which join the
// first one late, while every node is kept from its processor a third of the time. The
// sources are another site's nodes, which are themselves receiving.
func starvedImport(seed uint64) (images float64) {
	w, random := newWorld(2000), rand.New(rand.NewPCG(seed, 0))
	relays, site := []string{"a", "b", "c", "d"}, []string{"w", "x", "y", "z"}
	w.node("h").rate = 2000
	for _, name := range append(relays, site...) {
		w.node(name).rtt = 4 * time.Millisecond
	}
	changes := map[string]time.Duration{}
	run := func(d time.Duration) {
		for end := w.now + d; w.now < end && len(w.running()) > 0; w.run(time.Millisecond) {
			for _, name := range append(relays, site...) {
				if n := w.node(name); w.now >= changes[name] {
					spell := time.Duration(random.ExpFloat64() * float64(80*time.Millisecond))
					if n.state == "up" && w.now > 0 {
						n.state, changes[name] = "frozen", w.now+min(spell, 400*time.Millisecond)
					} else {
						n.state, changes[name] = "up", w.now+2*spell
					}
				}
			}
		}
	}
	stripes := [][]string{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"d", "a"}}
	w.startGroup(relays, [][]string{{"h"}, {"h"}, {"h"}, {"h"}}, Config{})
	w.startGroup(site[:1], stripes, Config{})
	run(300 * time.Millisecond)
	w.regroup(site, stripes, Config{})
	run(time.Minute)
	for _, name := range site {
		for _, relay := range relays {
			images += float64(w.node(name).from[relay]) / float64(w.chunks)
		}
	}
	return images
}

func TestImageEntersAStarvedSiteOnce(t *testing.T) {
	for seed := range uint64(30) {
		if images := starvedImport(seed); images < 1 || images > 1.25 {
			t.Errorf("with seed %d, %.3f images entered the site", seed, images)
		}
	}
}

// Several holders answer, and offer what they never send. The one that delivers is asked last.
func TestFetchPassesOverHoldersThatOnlyOffer(t *testing.T) {
	const chunks = 600
	w, idle := newWorld(chunks), []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}
	for _, name := range idle {
		w.node(name).rate = 0
	}
	w.node("healthy").rate = 1500
	w.startGroup([]string{"self"}, [][]string{{"a"}}, Config{Holders: func() []string { return append(idle, "healthy") }})
	w.run(30 * time.Second)
	if verdict := w.node("self").verdict; verdict != Done {
		t.Errorf("the verdict is %q:\n%s", verdict, &w.log)
	}
}
