package node

import "testing"

func TestNodeReachesItsOwnGatewayWhereverThatListens(t *testing.T) {
	for listen, want := range map[string]string{
		":7700": "127.0.0.1:7700", "0.0.0.0:80": "127.0.0.1:80", "[::]:80": "127.0.0.1:80",
		"192.0.2.1:80": "192.0.2.1:80", "[::1]:80": "[::1]:80", "edge1:80": "edge1:80",
	} {
		if got := fromThisMachine(listen); got != want {
			t.Errorf("a gateway on %s is sought at %s, want %s", listen, got, want)
		}
	}
}
