package pgpool

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/abi/sqltext"
)

// A pooler's session is not the node's to reset: it has settings from the pooler, of which PostgreSQL lists only some.
// So the node undoes what a loan has changed and nothing else, by a baseline that it reads as the loan begins. If it has none,
// or may not know all that has changed, it has the pooler end the session. journal/decisions/sessions-behind-a-pooler.md has the reasons.

// habits are the traces that a function's statements and its database's stored functions have been seen to leave.
// While there are none, loans need neither a baseline nor a hold.
type habits struct {
	mu    sync.Mutex
	any   bool
	names []string // only grows
}

// mostNames and longestName bound habits.names.
const mostNames, longestName = 256, 128

func (h *habits) learn(t sqltext.Traces) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.any = h.any || t.Any
	for _, name := range t.Names {
		if len(h.names) < mostNames && len(name) <= longestName && !slices.Contains(h.names, name) {
			h.names = append(h.names, name)
		}
	}
}

// A pooler is what a session knows of the one that it goes through.
type pooler struct {
	habits *habits
	// noTransactions is so of PgBouncer in statement mode, where nothing can hold a session.
	noTransactions      bool
	stamp               string // an expression that changes with the stored functions
	functions, settings string // its value, and that of settingsStamp, when the session was opened
	unnamed             bool   // one of them computes a setting's name, or they cannot be read
	// The opaque ones lead to a statement that is data, and the native ones to code in C.
	opaque, native routineNames
	listening      routineNames // lead to a LISTEN
	anyListens     bool         // and a statement need not name one
}

const (
	// Lower numbers are PostgreSQL's own.
	storedFunctions = "FROM pg_proc WHERE oid >= 16384"
	functionsStamp  = "(SELECT coalesce(sum(xmin::text::bigint), 0) " + storedFunctions + ")"
	// PgBouncer sets these for each client, but only in those of its sessions where they differ.
	tracked       = "'{application_name,client_encoding,DateStyle,TimeZone,standard_conforming_strings,role,session_authorization}'::text[]"
	settingsStamp = "(SELECT string_agg(name || '=' || current_setting(name), ',' ORDER BY name) FROM (SELECT name " + changedSettings +
		" UNION SELECT unnest(" + tracked + ")) AS settings)"
)

var errNoTransactions = errors.New("the pooler allows no transactions")

func (p *pooler) meet(ctx context.Context, conn *pgconn.PgConn) error {
	facts, err := lastRow(ctx, conn, "SELECT has_table_privilege('pg_proc', 'SELECT') AND has_table_privilege('pg_depend', 'SELECT'), "+settingsStamp, 2)
	if err != nil {
		return err
	}
	if p.stamp, p.settings = "''", facts[1]; facts[0] == "t" {
		err = p.readFunctions(ctx, conn)
	} else {
		p.unnamed = true
		p.habits.learn(sqltext.Traces{Any: true})
	}
	if err != nil || p.noTransactions {
		return err
	}
	const protocolViolation = "08P01"
	err = conn.Exec(ctx, "BEGIN").Close()
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == protocolViolation {
		return errNoTransactions
	}
	return errors.Join(err, conn.Exec(ctx, "COMMIT").Close())
}

func lastRow(ctx context.Context, conn *pgconn.PgConn, text string, columns int) (row []string, err error) {
	results, err := conn.Exec(ctx, text).ReadAll()
	if err != nil || len(results) == 0 {
		return nil, cmp.Or(err, errStrangeAnswer)
	}
	for _, value := range slices.Concat(results[len(results)-1].Rows...) {
		row = append(row, string(value))
	}
	if len(row) != columns {
		return nil, errStrangeAnswer
	}
	return row, nil
}

// loanTraces are what one loan may have left in a pooler's session.
type loanTraces struct {
	begun     bool
	any       bool
	settings  bool
	unknown   bool     // the baseline does not cover them
	names     []string // the made-up ones that it does
	mayListen bool
	// The baseline is the server's process, and statements that bring its settings back.
	process, undo string
}

const (
	changedSettings = `FROM pg_settings WHERE source = 'session' AND name !~ '^transaction_(isolation|read_only|deferrable)'`
	baselineQuery   = `SELECT pg_backend_pid(), string_agg(format(
			'SELECT set_config(%1$L, %2$L, false) WHERE current_setting(%1$L, true) IS DISTINCT FROM %2$L;', name, current_setting(name, true)), '' ORDER BY place)
			|| format($$SELECT set_config(name, NULL, false) ` + changedSettings + ` AND name <> ALL (%L);$$, array_agg(name))
		FROM unnest('{session_authorization,role}' || ARRAY(SELECT name ` + changedSettings + `) || '{NAMES}') WITH ORDINALITY AS settings (name, place)`
)

// begin returns the query for the baseline, if the loan's first turn needs one.
func (t *loanTraces) begin(s *session) string {
	if t.begun || s.pooler == nil || s.pooler.noTransactions {
		return ""
	}
	h := s.pooler.habits
	h.mu.Lock()
	defer h.mu.Unlock()
	if t.begun = true; !h.any {
		return ""
	}
	t.any, t.settings, t.unknown, t.names = true, true, s.pooler.unnamed, h.names
	return strings.Replace(baselineQuery, "NAMES", strings.Join(t.names, ","), 1)
}

func (t *loanTraces) noteBaseline(encoded []byte) {
	var row pgproto3.DataRow
	if row.Decode(encoded) == nil && len(row.Values) == 2 {
		t.process, t.undo = string(row.Values[0]), string(row.Values[1])
	}
}

// read takes a text that the guest sends, or its start.
func (t *loanTraces) read(s *session, text string, whole bool) {
	if s.pooler == nil || s.pooler.noTransactions {
		return
	}
	found := sqltext.TracesOf(text)
	if found.Settings { // which alone need a baseline
		t.settings = true
		s.pooler.habits.learn(found)
	}
	isNew := func(name string) bool { return !slices.Contains(t.names, name) }
	unseen := !whole || s.pooler.hidesTraces(text)
	t.mayListen = t.mayListen || unseen || s.pooler.unnamed || s.pooler.anyListens || s.pooler.listening.areIn(text) || found.Listens
	t.any = t.any || found.Any || unseen || s.pooler.native.areIn(text)
	t.unknown = t.unknown || found.Unnamed || unseen || slices.ContainsFunc(found.Names, isNew)
}

// readArguments takes a Bind, since a function may make one of them a part of its statement.
func (t *loanTraces) readArguments(s *session, message []byte) {
	if s.pooler != nil && !s.pooler.noTransactions && bytes.Contains(bytes.ToLower(message), []byte("set_config")) {
		t.any, t.unknown = true, true
	}
}

var errSpent = errors.New("the session cannot be made as it was")

// cleaning is DISCARD ALL, but for the settings.
const cleaning = "CLOSE ALL; DEALLOCATE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all(); DISCARD TEMP; DISCARD SEQUENCES;"

// clean undoes a loan's traces. After an error the connection must be closed. A transaction is then open if anything may be
// left, so that the pooler ends the server's session too.
func (p *pooler) clean(ctx context.Context, conn *pgconn.PgConn, inTransaction bool, t loanTraces) error {
	var start string
	if inTransaction {
		start = "ROLLBACK;"
	}
	if t.any {
		start += "BEGIN;"
	}
	settings := settingsStamp
	if t.undo != "" {
		settings = "''"
	}
	facts, err := lastRow(ctx, conn, start+t.undo+cleaning+"SELECT pg_backend_pid(), "+p.stamp+", "+settings, 3)
	if err != nil {
		return err
	}
	unforeseen := t.undo == "" && facts[2] != p.settings // as by a function in C
	p.habits.learn(sqltext.Traces{Any: unforeseen})
	switch asExpected := facts[1] == p.functions && !unforeseen; {
	case asExpected && !t.any:
		return nil
	case asExpected && !t.unknown && (!t.settings || facts[0] == t.process):
		return conn.Exec(ctx, "COMMIT").Close()
	case t.any:
		start = ""
	default:
		start = "BEGIN;"
	}
	// The reset is for a pooler that rolls back, and lends the session again.
	return errors.Join(errSpent, conn.Exec(ctx, start+"RESET SESSION AUTHORIZATION; RESET ALL; COMMIT; BEGIN").Close())
}
