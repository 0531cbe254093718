package egress

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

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

func TestWritesToADatabaseAreNamedWithoutTheirValues(t *testing.T) {
	const query = "Q\x00\x00\x00\x20"
	for call, want := range map[string]string{
		query + "insert  into mails(day) values ('Monday')\x00":                   "INSERT INTO MAILS",
		query + "UPDATE shop.nodes n SET seen = 17\x00":                           "UPDATE SHOP.NODES",
		query + "delete from carts where at < now()\x00":                          "DELETE FROM CARTS",
		query + "select refund(7)\x00":                                            "SELECT REFUND(",
		query + "select price from shows for update\x00":                          "",
		"*1\r\n$5\r\nMULTI\r\n*2\r\n$4\r\nincr\r\n$19\r\nbeat:abcd-12ef:2027\r\n": "INCR BEAT::",
		"POST /refund HTTP/1.1\r\n":                                               "",
	} {
		if got := Statement([]byte(call)); got != want {
			t.Errorf("%q: got %q, want %q", call, got, want)
		}
	}
}

func TestLengthOfAQueryDoesNotHideWhatItDoes(t *testing.T) {
	login, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "shop"}}).Encode(nil)
	begun, _ := (&pgproto3.Query{String: "BEGIN"}).Encode(login)
	for statement, want := range map[string]Effect{"insert into mails values ('%*s')": Write, "select refund('%*s')": Write, "select price from shows where name = '%*s'": Read, "set role '%*s'": Upkeep} {
		for width := range 300 {
			for _, before := range [][]byte{nil, begun} {
				sent, _ := (&pgproto3.Query{String: fmt.Sprintf(statement, width, "")}).Encode(before)
				if got := EffectOf(sent); got != want {
					t.Fatalf("%q: got %d, want %d", sent, got, want)
				}
			}
		}
	}
}

// It is a read and no upkeep, so that a job for a time of day that begins with it is still seen.
func TestSetConfigIsNoWrite(t *testing.T) {
	const setting = "SELECT set_config('TimeZone', 'UTC', false)"
	for _, c := range []struct {
		statements []string
		effect     Effect
		name       string
	}{
		{[]string{setting}, Read, ""},
		{[]string{"select pg_catalog.set_config ($1, $2, true);"}, Read, ""},
		{[]string{setting, "insert into mails values (1)"}, Write, "INSERT INTO MAILS"},
		{[]string{setting, "select refund(7)"}, Write, "SELECT REFUND("},
		{[]string{"select shop.set_config('a', 'b')"}, Write, "SELECT SHOP.SET_CONFIG("},
		{[]string{"select set_config_of('a')"}, Write, "SELECT SET_CONFIG_OF("},
	} {
		var sent []byte
		for _, statement := range c.statements {
			sent, _ = (&pgproto3.Query{String: statement}).Encode(sent)
		}
		if effect, name := EffectOf(sent), Statement(sent); effect != c.effect || name != c.name {
			t.Errorf("%q: got %d and %q, want %d and %q", c.statements, effect, name, c.effect, c.name)
		}
	}
}
