package standin

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func judge(inherited bool, target string, client func(net.Conn)) (work bool) {
	near, far := net.Pipe()
	defer near.Close()
	go func() { client(far); far.Close() }()
	return Serve(near, Greets(target), inherited, func() {})
}

func TestPostgresPoolsUpkeepIsNotWork(t *testing.T) {
	for last, want := range map[string]bool{"select 1": false, "delete from outbox": true, "begin; delete from outbox": true} {
		for _, extended := range []bool{false, true} {
			got := judge(false, "db:5432", func(conn net.Conn) {
				config, _ := pgconn.ParseConfig("host=127.0.0.1 sslmode=disable")
				config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
				db, err := pgconn.ConnectConfig(t.Context(), config)
				if err != nil {
					t.Error(err)
					return
				}
				for _, statement := range []string{"-- ping", "", "SET application_name = 'shop'", "BEGIN", "SELECT 1;", "ROLLBACK", "DEALLOCATE a1", last} {
					if extended {
						err = db.ExecParams(t.Context(), statement, nil, nil, nil, nil).Read().Err
					} else {
						_, err = db.Exec(t.Context(), statement).ReadAll()
					}
					if err != nil && (statement != last || !want) {
						t.Errorf("%q: %v", statement, err)
					}
				}
			})
			if got != want {
				t.Errorf("%q is work: %v", last, got)
			}
		}
	}
}

func TestWhatCannotBeToldApartIsWork(t *testing.T) {
	const ping, tls = "*1\r\n$4\r\nping\r\n", "\x17\x03\x03\x00\x13nineteen odd bytes."
	sealed := func(size byte) string { return "\x17\x03\x03\x00" + string(size) + string(make([]byte, size)) }
	for name, c := range map[string]struct {
		target, says           string
		inherited, waits, work bool
	}{
		"a bare connection":       {},
		"one that awaits MySQL":   {target: "db:3306", waits: true, work: true},
		"HTTP":                    {says: "POST /refund HTTP/1.1\r\n\r\n", inherited: true, work: true},
		"a ping of Redis":         {says: ping},
		"a greeting of Redis":     {says: "*5\r\n$5\r\nhello\r\n$1\r\n3\r\n$4\r\nAUTH\r\n$1\r\nu\r\n$1\r\np\r\n"},
		"a ping, and then a pop":  {says: ping + "*2\r\n$4\r\nLPOP\r\n$6\r\noutbox\r\n", waits: true, work: true},
		"a goodbye under TLS":     {says: tls, inherited: true},
		"a database's under TLS":  {says: tls + tls, inherited: true},
		"Java's under TLS":        {says: sealed(38) + sealed(35) + sealed(35), inherited: true},
		"more than that":          {says: sealed(38) + sealed(60) + sealed(35) + sealed(35), inherited: true, work: true},
		"a question of Java's":    {says: sealed(38), inherited: true, waits: true, work: true},
		"a question under TLS":    {says: tls, inherited: true, waits: true, work: true},
		"a statement made before": {says: "B\x00\x00\x00\x0d\x00s\x00\x00\x00\x00\x00\x00\x00", inherited: true, work: true},
	} {
		got := judge(c.inherited, c.target, func(conn net.Conn) {
			if c.says != "" {
				io.WriteString(conn, c.says)
			}
			if c.waits {
				io.Copy(io.Discard, conn)
			}
		})
		if got != c.work {
			t.Errorf("%s is work: %v", name, got)
		}
	}
}
