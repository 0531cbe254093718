package agent

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

// A crowd is idle nodes that take turns on one processor, where each message costs its sender and its receiver time.
type crowd struct {
	now               time.Duration
	agents            []*Agent
	inboxes           map[string][]toyLetter
	owed              map[*Agent]int // the messages that a node has yet to get processor time for
	messages, changes int
}

func newCrowd(sites, each int) *crowd {
	siteOf := map[string]string{}
	for i := range sites * each {
		siteOf[fmt.Sprintf("n%03d", i)] = fmt.Sprint("s", i/each)
	}
	c, fleet := &crowd{owed: map[*Agent]int{}, inboxes: map[string][]toyLetter{}}, plan.NewFleet(siteOf)
	for i, name := range fleet.Leads() {
		c.agents = append(c.agents, New(name, fleet, plan.Default{}, rand.New(rand.NewPCG(1, uint64(i)))))
	}
	return c
}

func (c *crowd) run(lasts, cost time.Duration) {
	c.messages, c.changes = 0, 0
	for end := c.now + lasts; c.now < end; c.now += time.Millisecond {
		for _, a := range c.agents {
			if c.owed[a] > 0 {
				c.now, c.owed[a] = c.now+cost, c.owed[a]-1
			} else if len(c.inboxes[a.self]) > 0 || c.now >= a.Due() {
				c.turn(a)
			}
		}
	}
}

func (c *crowd) turn(a *Agent) {
	leaders := a.Planner() + a.Lead()
	for _, letter := range c.inboxes[a.self] {
		c.owed[a]++
		a.Receive(c.now, letter.from, letter.Message)
	}
	delete(c.inboxes, a.self)
	if c.now >= a.Due() {
		a.Tick(c.now, func() plan.Observation { return plan.Observation{} })
	}
	for _, envelope := range a.Take().Send {
		c.owed[a]++
		c.messages++
		c.inboxes[envelope.To] = append(c.inboxes[envelope.To], toyLetter{a.self, envelope})
	}
	c.changes += btoi(leaders != a.Planner()+a.Lead())
}

func TestStarvedFleetComesBackToRest(t *testing.T) {
	const spell = 20 * time.Second
	c := newCrowd(6, 10)
	c.run(spell, 0)
	c.run(spell, 0)
	atRest := c.messages
	cost := spell / time.Duration(2*atRest) / 10 // a fleet at rest takes a tenth of the processor

	c.run(spell, 20*cost)
	c.run(spell, cost)
	c.run(spell, cost)
	if c.changes > 0 || c.messages > atRest*5/4 {
		t.Errorf("%v after the shortage there are %d changes of leader, and %d messages for %d", spell, c.changes, c.messages, atRest)
	}
}
