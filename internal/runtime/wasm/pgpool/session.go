package pgpool

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/rawio"
)

const (
	connectTimeout = 10 * time.Second
	// tidyTimeout bounds cleaning a session, checking it and closing it.
	tidyTimeout = 5 * time.Second
	// maxMessageBytes bounds the answers to the node's own statements.
	maxMessageBytes = 1 << 20
	// longestProbePause is the most seconds that Linux takes.
	longestProbePause = 1<<15 - 1
	// A session's status, as PostgreSQL reports it.
	outsideTx = 'I'

	idleSetting = "idle_in_transaction_session_timeout"
)

var errStrangeAnswer = errors.New("the server's answer is not PostgreSQL's")

// A session is one connection to a database.
type session struct {
	*pgconn.PgConn
	address  string // the secret's value that it was made from
	opened   time.Time
	lifespan lifespan          // as the address has it
	execMode pgx.QueryExecMode // likewise
	greeting []byte
	// limited says that the node's limit on an idle transaction holds, since the server has none of its own.
	limited bool
	// guard is a statement that tells the server of that limit. A node that is frozen or cut
	// off would otherwise hold its locks until TCP noticed. It is empty behind a pooler,
	// where the setting could stay on a session that other clients get.
	guard string
	// localLimits are statements that do so for one transaction, and limit the wait for a node that reads nothing.
	localLimits string
	// probes are statements that have the server find a silent node within that limit. They are empty where it would only probe a pooler.
	probes   string
	filtered bool    // see showFreezes
	pooler   *pooler // nil if there is none
	window   *window
}

// reportedParameters are those that a server announces and a driver may rely on.
var reportedParameters = []string{
	"server_version", "server_encoding", "client_encoding", "standard_conforming_strings",
	"integer_datetimes", "DateStyle", "IntervalStyle", "TimeZone", "default_transaction_read_only", "in_hot_standby",
}

// connect opens a session. Its errors hold nothing of the address.
func connect(database, address, application string, idleLimit time.Duration, through pooler) (*session, error) {
	// Unlike pgconn's parser, this one keeps options such as pool_max_conns from the server.
	parsed, err := pgxpool.ParseConfig(address)
	if unread, ok := errors.AsType[*os.PathError](err); ok {
		return nil, fmt.Errorf("this node cannot read a file that the secret %s names, such as its sslrootcert: %v", database, unread.Err)
	}
	if err != nil { // which quotes the address
		return nil, fmt.Errorf("the secret %s is not an address such as postgres://user:password@host/database; set it again", database)
	}
	config := &parsed.ConnConfig.Config
	config.MaxProtocolMessageBodyLen = maxMessageBytes
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTimeout
	}
	if config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = application
	}
	s := &session{address: address, opened: time.Now(), lifespan: lifespan{parsed.MaxConnLifetime, parsed.MaxConnIdleTime}}
	dial, connected := config.DialFunc, new(atomic.Bool)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		w := &window{Conn: rawio.Wrap(conn.(rawio.Socket)), slow: idleLimit / 8}
		if tcp, ok := conn.(*net.TCPConn); ok {
			w.socket, _ = tcp.SyscallConn() // fails only when closed
		}
		if !connected.Load() { // a request to cancel dials too
			s.window = w
		}
		return w, nil
	}
	s.execMode = parsed.ConnConfig.DefaultQueryExecMode
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		s.PgConn = conn
		return s.setUp(ctx, idleLimit, through)
	}
	if _, err = pgconn.ConnectConfig(context.Background(), config); errors.Is(err, errNoTransactions) {
		through.noTransactions = true
		_, err = pgconn.ConnectConfig(context.Background(), config)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot connect to %s: %s; check the database, and the secret of that name", database, withoutAddress(err))
	}
	connected.Store(true)
	return s, nil
}

func (s *session) setUp(ctx context.Context, idleLimit time.Duration, through pooler) error {
	s.greeting, _ = new(pgproto3.AuthenticationOk).Encode(nil) // only a message of a gigabyte fails
	for _, name := range reportedParameters {
		if value := s.ParameterStatus(name); value != "" {
			s.greeting, _ = (&pgproto3.ParameterStatus{Name: name, Value: value}).Encode(s.greeting)
		}
	}
	if s.execMode != pgx.QueryExecModeCacheStatement {
		s.greeting, _ = (&pgproto3.ParameterStatus{Name: abi.ExecModeParameter, Value: fmt.Sprint(int(s.execMode))}).Encode(s.greeting)
	}
	s.greeting, _ = (&pgproto3.ReadyForQuery{TxStatus: outsideTx}).Encode(s.greeting)

	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	millis := min(idleLimit.Milliseconds(), 1<<31-1)
	// A pooler gives its client a process id of its own making.
	const query = `SELECT direct, unset, inet_client_addr() IS NOT NULL AND current_setting('tcp_user_timeout', true) = '0',
		CASE WHEN direct AND unset THEN set_config('%[2]s', '%[3]d', false) END
		FROM (SELECT pg_backend_pid() = %[1]d AS direct, current_setting('%[2]s') = '0' AS unset OFFSET 0) AS facts`
	facts := s.ExecParams(ctx, fmt.Sprintf(query, s.PID(), idleSetting, millis), nil, nil, nil, nil).Read()
	if facts.Err != nil || len(facts.Rows) != 1 || len(facts.Rows[0]) < 3 {
		return cmp.Or(facts.Err, errStrangeAnswer)
	}
	direct := string(facts.Rows[0][0]) == "t"
	if s.limited, s.localLimits = string(facts.Rows[0][1]) == "t", ""; s.limited {
		s.localLimits = fmt.Sprintf("SET LOCAL %s = %d", idleSetting, millis)
		if string(facts.Rows[0][2]) == "t" {
			s.localLimits += fmt.Sprintf("; SET LOCAL tcp_user_timeout = %d", millis)
		}
		if direct {
			s.guard = fmt.Sprintf("SET %s = %d", idleSetting, millis)
		}
	}
	if s.limited && direct && s.window.isTCP() {
		s.probes = fmt.Sprintf("SET tcp_keepalives_idle = %d; SET tcp_keepalives_interval = %[1]d; SET tcp_keepalives_count = %d",
			min((millis+3999)/4000, longestProbePause), min(max(millis/1000-1, 1), 3))
	}
	if !direct {
		s.pooler = &through
		if err := s.pooler.meet(ctx, s.PgConn); err != nil {
			return err
		}
	}
	return s.handOver(ctx)
}

// handOver must follow each use of pgconn, since a borrower reads the socket itself. After
// a slow write pgconn starts a reader of its own, which would take the borrower's answer.
func (s *session) handOver(ctx context.Context) error { return s.SyncConn(ctx) }

const advisoryLock = "an advisory lock"

// holdings names what the session holds that others can tell, or is empty.
func (s *session) holdings() (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), tidyTimeout)
	defer cancel()
	const query = `SELECT '` + advisoryLock + `' FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()
		UNION ALL SELECT 'a LISTEN' FROM pg_listening_channels() LIMIT 1`
	result := s.ExecParams(ctx, query, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return "", result.Err
	}
	if err := s.handOver(ctx); err != nil || len(result.Rows) == 0 {
		return "", err
	}
	return string(result.Rows[0][0]), nil
}

// clean makes a session that is between statements as it was before its loan.
func (s *session) clean(inTransaction bool, traces loanTraces) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), tidyTimeout)
	defer cancel()
	// A fresh deadline also undoes the one that ended the loan's calls.
	_ = s.Conn().SetDeadline(time.Now().Add(tidyTimeout)) // fails only when closed, and then so does Flush
	if s.showFreezes(false); s.pooler != nil {
		err = s.pooler.clean(context.Background(), s.PgConn, inTransaction, traces)
	} else {
		err = s.discardAll(inTransaction)
	}
	if err != nil {
		return err
	}
	if err := s.handOver(ctx); err != nil {
		return err
	}
	return s.Conn().SetDeadline(time.Time{})
}

// discardAll takes one round trip.
func (s *session) discardAll(inTransaction bool) error {
	statements := []string{"ROLLBACK", "DISCARD ALL", s.guard}
	if !inTransaction {
		statements = statements[1:]
	}
	for _, statement := range statements {
		s.Frontend().SendQuery(&pgproto3.Query{String: statement})
	}
	if err := s.Frontend().Flush(); err != nil {
		return err
	}
	for left := len(statements); left > 0; {
		message, err := s.ReceiveMessage(context.Background())
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			left--
		}
	}
	return nil
}

func (s *session) alive() bool {
	ctx, cancel := context.WithTimeout(context.Background(), tidyTimeout)
	defer cancel()
	return s.Ping(ctx) == nil && s.handOver(ctx) == nil
}

// close returns once the server has let go of the session, or has had time to,
// so that the pool's bound holds as the server counts. With busy, it cancels
// whatever is running.
func (s *session) close(busy bool) {
	ctx, cancel := context.WithTimeout(context.Background(), tidyTimeout)
	defer cancel()
	if s.IsClosed() { // by pgconn, which does all this itself
		select {
		case <-s.CleanupDone():
		case <-ctx.Done():
		}
		return
	}
	conn := s.Conn()
	defer conn.Close()
	// Errors are ignored, since the connection is closed in the end all the same.
	_ = conn.SetDeadline(time.Now().Add(tidyTimeout))
	if !busy { // otherwise half a message may have been sent
		s.Frontend().Send(&pgproto3.Terminate{})
		_ = s.Frontend().Flush()
	} else {
		_ = s.CancelRequest(ctx) // a pooler forgets a client at the end of its input
	}
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	// A request to cancel is lost if it arrives before its statement has begun.
	for ctx.Err() == nil {
		if busy {
			_ = s.CancelRequest(ctx)
		}
		_ = conn.SetReadDeadline(time.Now().Add(tidyTimeout / 20))
		if _, err := io.Copy(io.Discard, conn); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// withoutAddress says why a connection failed, in words that hold no part of
// the secret.
func withoutAddress(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return "the server refused it with SQLSTATE " + refusal.Code
	}
	if call, ok := errors.AsType[*os.SyscallError](err); ok {
		return call.Err.Error()
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return "its host's name was not found"
	}
	if _, ok := errors.AsType[x509.HostnameError](err); ok {
		return "its certificate is for another name"
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return "its certificate is from an unknown authority"
	}
	if _, ok := errors.AsType[x509.CertificateInvalidError](err); ok {
		return "its certificate has expired or is not valid"
	}
	for _, role := range []error{pgconn.ErrReadOnlyConnection, pgconn.ErrReadWriteConnection, pgconn.ErrPrimaryConnection, pgconn.ErrStandbyConnection} {
		if errors.Is(err, role) {
			return "no host has the role that target_session_attrs asks for (" + role.Error() + ")"
		}
	}
	if pgconn.Timeout(err) || errors.Is(err, context.DeadlineExceeded) {
		return "no answer in time"
	}
	return "the connection or its TLS broke off"
}
