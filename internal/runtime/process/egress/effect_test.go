package egress

import "testing"

func TestWhatACallDoes(t *testing.T) {
	const offer, query = "\x00\x00\x00\x08\x04\xd2\x16\x2f", "Q\x00\x00\x00\x20"
	for want, calls := range map[Effect][]string{
		Upkeep: {"*1\r\n$4\r\nPING\r\n", "*2\r\n$9\r\nsubscribe\r\n$1\r\np\r\n", query + "SELECT 1\x00", query + "LISTEN price\x00", query + "/* forktree */ select pid from pg_locks\x00"},
		Read:   {"GET /price HTTP/1.1\r\n", "*1\r\n$4\r\nPING\r\n*2\r\n$3\r\nget\r\n$1\r\np\r\n", query + "select max(price) from shows for update\x00"},
		Write:  {"POST /refund HTTP/1.1\r\n", "*2\r\n$4\r\nINCR\r\n$1\r\np\r\n", query + "UPDATE shows s SET price = 1\x00", query + "select refund(7)\x00", "refund"},
		Hidden: {"", "\x16\x03\x01", offer},
	} {
		for _, call := range calls {
			if got := EffectOf([]byte(call)); got != want {
				t.Errorf("%q: got %d, want %d", call, got, want)
			}
		}
	}
}
