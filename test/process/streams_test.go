package process_test

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// openAnswer asks until there is room. It returns the answer's instance, and a channel that gets how it has ended.
func openAnswer(t *testing.T, url string) (instance string, ended chan error) {
	t.Helper()
	var response *http.Response
	clustertest.Eventually(t, func() (err error) {
		if response, err = http.Get(url); err == nil && response.StatusCode != http.StatusOK {
			response.Body.Close()
			if response.StatusCode == http.StatusGatewayTimeout {
				t.Fatalf("%s was given to a server that could not take it", url)
			}
			return errors.New(response.Status)
		}
		return err
	})
	t.Cleanup(func() { response.Body.Close() })
	ended = make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, response.Body)
		ended <- err
	}()
	return response.Header.Get("Forktree-Instance"), ended
}

func TestOneQuietStreamKeepsItsFunctionAwakeUntilARelease(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.WaitingRoom(t)
	fn.Quota, fn.Idle, fn.StreamGrace = 1, time.Second, 5*time.Second
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	_, ended := openAnswer(t, cluster.Gateways()[0]+"/function/waitingroom/events")
	select {
	case err := <-ended:
		t.Fatalf("the stream ended with %v", err)
	case <-time.After(10 * fn.Idle):
	}
	clustertest.Deploy(t, cluster, fn, artifact)
	if <-ended == nil {
		t.Error("the release ended the stream cleanly")
	}
}

const oneThreadWithEvents = `
http.server.ThreadingHTTPServer = http.server.HTTPServer
def get(self, usual=Handler.do_GET):
    if self.path != "/events": return usual(self)
    self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/event-stream\r\n\r\n")
    while True: self.wfile.write(b":\n\n"); time.sleep(0.05)
Handler.do_GET = get`

func TestServerWithOneThreadGetsAnInstanceForEachStream(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Name, fn.Quota, fn.Env["BEFORE"] = "room", 4, oneThreadWithEvents
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	room, streams := cluster.Gateways()[0]+"/function/room", map[string]chan error{}
	for range fn.Quota - 1 {
		instance, ended := openAnswer(t, room+"/events")
		streams[instance] = ended
	}
	if other, _ := openAnswer(t, room+"/"); len(streams) != fn.Quota-1 || streams[other] != nil {
		t.Errorf("the streams have %d instances, and %s answered a request beside them", len(streams), other)
	}
	for instance, ended := range streams {
		if len(ended) > 0 {
			t.Errorf("the stream of %s ended with %v", instance, <-ended)
		}
	}
}
