package egress

import "testing"

func TestKindIgnoresNumbersAndTellsTheEffect(t *testing.T) {
	const login = "\x00\x00\x00\x08\x00\x03\x00\x00"
	last := func(sent string) Kind { kinds := KindsOf("host:1", []byte(sent)); return kinds[len(kinds)-1] }
	query := func(text string) string { return login + "Q\x00\x00\x00" + string(rune(len(text)+5)) + text + "\x00" }
	for sent, want := range map[string]Effect{
		"GET /prices HTTP/1.1\r\n": Read, "POST /graphql HTTP/1.1\r\n": Write, "*1\r\n$4\r\nPING\r\n": Upkeep, "*2\r\n$7\r\nHGETALL\r\n$1\r\np\r\n": Read,
		login: Upkeep, query("SELECT 1"): Upkeep, query("select * from prices"): Read, query("delete from holds"): Write,
	} {
		if got := last(sent).Effect; got != want {
			t.Errorf("%q has the effect %v, want %v", sent, got, want)
		}
	}
	if seven := last("GET /since/7?a HTTP/1.1\r\n"); seven != last("GET /since/12?b HTTP/1.1\r\n") || seven == last("GET /until/7?a HTTP/1.1\r\n") {
		t.Error("a kind must follow the path, and not its numbers")
	}
}
