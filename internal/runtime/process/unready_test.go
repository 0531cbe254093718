package process_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// answersAtReady has Unruly give a status at its ready path for so many seconds.
func answersAtReady(status, seconds int) string {
	return fmt.Sprintf(`began = time.monotonic()
def get(self, usual=Handler.do_GET):
    if time.monotonic() - began > %d: return usual(self)
    self.send_response(%d); self.send_header("Content-Length", "8"); self.end_headers(); self.wfile.write(b"no table")
Handler.do_GET = get`, seconds, status)
}

func TestDeployStopsEarlyOnlyForAFaultAtReady(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
		"500": func(t *testing.T) {
			fn, artifact := unrulyFolder(t, answersAtReady(500, 3600))
			_, said, err := tryPackage(t, newRuntime(t), fn, artifact)
			if !strings.Contains(said, `with 500: "no table"`) || !strings.Contains(fmt.Sprint(err), "with 500 for 10s") {
				t.Errorf("it said %q, and ended with %v", said, err)
			}
		},
		"503": func(t *testing.T) {
			fn, artifact := unrulyFolder(t, answersAtReady(503, 13))
			if _, said, err := tryPackage(t, newRuntime(t), fn, artifact); err != nil {
				t.Errorf("it said %q, and ended with %v", said, err)
			}
		},
	})
}

func TestStartThatNobodyWatchesHasAllItsTimeout(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, answersAtReady(500, 13))
	warm(t, fn, artifact)
}

func TestTimeoutNamesTheLastStatusOfAServerThatHasHosts(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, answersAtReady(503, 3600))
	fn.AllowHosts, fn.WarmupTimeout = []string{"db.example:5432"}, 8*time.Second
	if _, _, err := tryPackage(t, newRuntime(t), fn, artifact); !strings.Contains(fmt.Sprint(err), "Its last answer was 503") {
		t.Errorf("got %v", err)
	}
}
