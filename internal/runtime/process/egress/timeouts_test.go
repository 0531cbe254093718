package egress

import "testing"

func TestUserTimeoutDoesNotPutOffTheNodesProbes(t *testing.T) {
	probed := timeouts{1, 135, 15, 9, 5000}
	for name, c := range map[string]struct{ server, want timeouts }{
		"no options":                             {timeouts{0, 7200, 75, 9, 0}, ownTimeouts},
		"slow keep-alive":                        {timeouts{1, 7200, 75, 9, 0}, ownTimeouts},
		"quick keep-alive":                       {timeouts{1, 1, 1, 2, 0}, timeouts{1, 1, 1, 2, 0}},
		"user time-out":                          {timeouts{0, 7200, 75, 9, 5000}, probed},
		"user time-out, slow keep-alive":         {timeouts{1, 7200, 75, 9, 5000}, probed},
		"user time-out, a firewall's keep-alive": {timeouts{1, 80, 75, 9, 10000}, timeouts{1, 80, 15, 9, 10000}},
		"user time-out, quick keep-alive":        {timeouts{1, 10, 75, 9, 5000}, timeouts{1, 10, 75, 9, 5000}},
	} {
		// A look that does not find the server's socket passes the last result in again.
		if got := c.server.forHost(); got != c.want || got.forHost() != got {
			t.Errorf("%s: got %v and then %v, want %v", name, got, got.forHost(), c.want)
		}
	}
}
