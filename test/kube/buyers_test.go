package kube

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

// buyers order from the shop through its Service, on connections that they keep. No order is sent twice.
type buyers struct {
	cluster *cluster
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	lost      []error
	instances map[string]int // the answers of each
	late      map[string]int // by the second in which they were sent
	slowest   time.Duration
}

// offer sends orders that each hold an instance for so long, at a rate that depends on the time since the first.
func (c *cluster) offer(service time.Duration, rate func(since time.Duration) float64) *buyers {
	b := &buyers{cluster: c, instances: map[string]int{}, late: map[string]int{}}
	ctx, cancel := context.WithCancel(c.Context())
	b.cancel = cancel
	client := &http.Client{Timeout: 3 * time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	url := fmt.Sprintf("http://%s/function/shop/?ms=%d&order=", c.get("service/shop", ".spec.clusterIP"), service.Milliseconds())
	b.running.Go(func() {
		began := time.Now()
		for order, due := 0, began; ctx.Err() == nil; order++ {
			time.Sleep(time.Until(due))
			sent := due
			b.running.Go(func() {
				instance, err := buy(client, url, order)
				b.record(instance, time.Since(sent)-service, err)
			})
			due = due.Add(time.Duration(float64(time.Second) / rate(due.Sub(began))))
		}
	})
	return b
}

func buy(client *http.Client, url string, order int) (instance string, err error) {
	// Without GetBody, net/http cannot repeat the request by itself.
	request, err := http.NewRequest(http.MethodPost, fmt.Sprint(url, order), io.MultiReader(strings.NewReader("{}")))
	if err != nil {
		return "", err
	}
	request.Close = order%4 == 0 // so that the Service keeps choosing among the pods
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if string(body) != fmt.Sprint("order ", order) {
		return "", fmt.Errorf("order %d got %s: %s (%v)", order, response.Status, body, err)
	}
	return response.Header.Get("Forktree-Instance"), nil
}

func (b *buyers) record(instance string, waited time.Duration, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		b.lost = append(b.lost, fmt.Errorf("%s: %w", time.Now().Format(time.StampMilli), err))
		return
	}
	b.instances[instance]++
	if b.slowest = max(b.slowest, waited); waited > 250*time.Millisecond {
		b.late[time.Now().Add(-waited).Format(time.TimeOnly)]++
	}
}

// stopLossless returns how many instances have answered.
func (b *buyers) stopLossless() (instances int) {
	b.cluster.Helper()
	b.cancel()
	b.running.Wait()
	answered := 0
	for _, count := range b.instances {
		answered += count
	}
	b.cluster.Logf("%d instances answered %d orders, and %d were lost; the longest wait was %v, and these were over 250 ms: %v",
		len(b.instances), answered, len(b.lost), b.slowest.Round(time.Millisecond), b.late)
	for _, loss := range b.lost[:min(len(b.lost), 10)] {
		b.cluster.Error(loss)
	}
	if answered == 0 {
		b.cluster.Error("no order was answered")
	}
	return len(b.instances)
}
