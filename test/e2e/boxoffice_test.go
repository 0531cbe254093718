package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A larger hall, and a slower database. A transaction then lasts long enough to
// be killed in, and half of that is inside its commit, where the node cannot
// know the outcome.
const rushSetup = `
INSERT INTO seats (rank, place, cents) SELECT 'Z', place, 100 FROM generate_series(1, 20000) AS place;
CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.015); RETURN NULL; END';
CREATE TRIGGER early AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION dawdle();
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle();`

const boxOfficeConnections = 3 // from its manifest

// A purchase is one try of an order, repeated until it had a final answer.
type purchase struct {
	key    string
	seats  []string
	status int
	number int64
}

// A rush is buyers who keep coming, whatever happens to those before them.
type rush struct {
	t        *testing.T
	gateways []string
	client   http.Client
	buyers   sync.WaitGroup

	mu        sync.Mutex // guards the fields below
	purchases []purchase
	setbacks  map[string]int
}

// run steps from 10 buyers a second to 200, and goes on until ctx ends.
func (r *rush) run(ctx context.Context) {
	const waitingAtMost = 500 // a machine that cannot keep up gets no more
	random, waiting := rand.New(rand.NewPCG(1, 2)), make(chan struct{}, waitingAtMost)
	for i := 0; ctx.Err() == nil; i++ {
		if time.Sleep(5 * time.Millisecond); i < 10 {
			time.Sleep(95 * time.Millisecond)
		}
		// Buyers of the same moment want overlapping seats, in any order.
		p := purchase{key: fmt.Sprint("buyer-", i)}
		for _, offset := range random.Perm(12)[:1+random.IntN(3)] {
			p.seats = append(p.seats, fmt.Sprint("Z", 1+(2*i+offset)%20000))
		}
		for range 1 + i%5/4 { // every fifth clicks twice
			waiting <- struct{}{}
			r.buyers.Go(func() {
				r.buy(p)
				<-waiting
			})
		}
	}
}

func (r *rush) buy(p purchase) {
	body, _ := json.Marshal(map[string]any{"buyer": p.key, "seats": p.seats})
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		setback := r.try(&p, body)
		r.mu.Lock()
		if setback == "" {
			r.purchases = append(r.purchases, p)
			r.mu.Unlock()
			return
		}
		r.setbacks[setback]++
		r.mu.Unlock()
	}
	r.t.Errorf("%s never had a final answer", p.key)
}

func (r *rush) try(p *purchase, body []byte) (setback string) {
	request, _ := http.NewRequest("POST", r.gateways[rand.IntN(len(r.gateways))]+"/function/boxoffice/orders", bytes.NewReader(body))
	request.Header.Set("Idempotency-Key", p.key)
	response, err := r.client.Do(request)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case err != nil:
		return "no answer"
	case response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= 500:
		return response.Status
	}
	var confirmed struct {
		Number int64
		Seats  []string
	}
	if json.Unmarshal(body, &confirmed) != nil || response.StatusCode == http.StatusOK && !slices.Equal(confirmed.Seats, slices.Sorted(slices.Values(p.seats))) {
		r.t.Errorf("%s asked for %v, and got %s", p.key, p.seats, body)
	}
	p.status, p.number = response.StatusCode, confirmed.Number
	return ""
}

func (r *rush) awaitPurchases(more int) {
	count := func() int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.purchases)
	}
	goal := count() + more
	clustertest.Eventually(r.t, func() error {
		if now := count(); now < goal {
			return fmt.Errorf("%d purchases of %d", now, goal)
		}
		return nil
	})
}

// killSeller kills a node that the database sees in the middle of a sale.
func killSeller(t *testing.T, db *database, cluster *local.Cluster, moment string) *local.Node {
	var victim *local.Node
	clustertest.Eventually(t, func() error {
		nodes := db.connections("backend_xid IS NOT NULL AND query ILIKE '" + moment + "%'")
		if len(nodes) == 0 {
			return fmt.Errorf("no node is in a %s", moment)
		}
		victim = cluster.Node(nodes[rand.IntN(len(nodes))])
		return victim.Kill()
	})
	return victim
}

func TestBoxOfficeSellsEachSeatOnceWhileNodesDie(t *testing.T) {
	t.Parallel()
	db, sh := startDatabase(t, nil), newShell(t)
	db.exec(rushSetup)
	up, cluster := sh.up(2, 2)
	sh.setSecret("boxoffice-db", db.address)
	sh.run("deploy", filepath.Join(clustertest.Root(t), "examples/boxoffice"))
	mustContain(t, sh.run("invoke", "boxoffice", "--path", "/"), "<title>Larkspur Tickets</title>")
	peakConnections := db.watchConnections()

	r := &rush{t: t, gateways: up.Gateways, client: http.Client{Timeout: 30 * time.Second}, setbacks: map[string]int{}}
	ctx, closeDoors := context.WithCancel(t.Context())
	r.buyers.Go(func() { r.run(ctx) })
	defer r.buyers.Wait()
	defer closeDoors()
	instances := 0
	for _, moment := range []string{"COMMIT", "INSERT", "COMMIT", "INSERT"} {
		r.awaitPurchases(150)
		instances = max(instances, len(sh.tree("boxoffice")))
		victim := killSeller(t, db, cluster, moment)
		r.awaitPurchases(150)
		clustertest.Restart(t, victim)
	}
	closeDoors()
	r.buyers.Wait()
	db.await(inTransaction, false)

	orders := auditSales(t, db, r.purchases)
	peaks, full := peakConnections(), false
	for node, peak := range peaks {
		if full = full || peak == boxOfficeConnections; peak > boxOfficeConnections {
			t.Errorf("%s had %d connections", node, peak)
		}
	}
	if !full || r.setbacks["no answer"] == 0 || orders < 100 || orders == len(r.purchases) {
		t.Error("the rush filled no pool, met no dead node, sold little or had no rivals, so it shows nothing")
	}
	t.Logf("%d purchases made %d orders; setbacks %v; up to %d instances; peak connections %v", len(r.purchases), orders, r.setbacks, instances, peaks)
}

// auditSales holds what buyers were told to what the database has, both ways.
func auditSales(t *testing.T, db *database, purchases []purchase) (orders int) {
	holders, told, outcomes := map[string]string{}, map[string]bool{}, map[string]purchase{}
	for _, p := range purchases {
		if other, twice := outcomes[p.key]; twice && (other.status != p.status || other.number != p.number) {
			t.Errorf("two tries of one order ended as %+v and %+v", other, p)
		}
		if outcomes[p.key] = p; p.status != http.StatusOK {
			continue
		}
		told[fmt.Sprint(p.number, " ", p.key, " ", strings.Join(slices.Sorted(slices.Values(p.seats)), ","))] = true
		for _, seat := range p.seats {
			if holder := holders[seat]; holder != "" && holder != p.key {
				t.Errorf("%s was sold to both %s and %s", seat, holder, p.key)
			}
			holders[seat] = p.key
		}
	}
	for _, p := range outcomes {
		taken := slices.ContainsFunc(p.seats, func(seat string) bool { return holders[seat] != "" })
		if p.status != http.StatusOK && (p.status != http.StatusConflict || !taken) {
			t.Errorf("%+v was refused for no reason", p)
		}
	}
	recorded := db.texts(`SELECT concat_ws(' ', number, key, string_agg(id, ',' ORDER BY id)) FROM orders LEFT JOIN seats ON sold_to = number GROUP BY number`)
	for _, order := range recorded {
		if !told[order] {
			t.Errorf("the database has the order %q, which no buyer was told of", order)
		}
		delete(told, order)
	}
	for order := range told {
		t.Errorf("the order %q was confirmed, and is not in the database", order)
	}
	return len(recorded)
}
