package pgpool

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/abi"
)

// run prepares nothing, so a connection keeps no state for it.
func run(ctx context.Context, conn *pgconn.PgConn, call abi.SQLCall, maxBytes int64) (abi.SQLResult, error) {
	if call.Verb == abi.Exec && len(call.Arguments) == 0 {
		return runScript(ctx, conn, call.Text)
	}
	arguments, formats := make([][]byte, len(call.Arguments)), make([]int16, len(call.Arguments))
	for i, argument := range call.Arguments {
		if argument.Form != abi.Null {
			arguments[i] = argument.Bytes
		}
		if argument.Form == abi.Binary {
			formats[i] = 1
		}
	}
	rows := conn.ExecParams(ctx, call.Text, arguments, nil, formats, nil)
	var result abi.SQLResult
	var size int64
	if call.Verb == abi.Query {
		for _, field := range rows.FieldDescriptions() {
			result.Columns = append(result.Columns, abi.Column{Name: field.Name, Type: field.DataTypeOID})
		}
		for size <= maxBytes && rows.NextRow() {
			for _, cell := range rows.Values() {
				value := abi.Value{Form: abi.Text, Bytes: bytes.Clone(cell)}
				if cell == nil {
					value.Form = abi.Null
				}
				result.Cells, size = append(result.Cells, value), size+int64(len(cell))+abi.ValueOverhead
			}
		}
	}
	tag, err := rows.Close()
	if err != nil {
		return abi.SQLResult{}, broken(err, mayHaveRun)
	}
	if size > maxBytes {
		return abi.SQLResult{}, fmt.Errorf("the statement ran, but its rows are over %d bytes; ask for fewer, or raise max_body_kb in the manifest", maxBytes)
	}
	result.Message = tag.String()
	return result, nil
}

// runScript runs any number of statements, and reports on the last.
func runScript(ctx context.Context, conn *pgconn.PgConn, text string) (abi.SQLResult, error) {
	var tag pgconn.CommandTag
	results := conn.Exec(ctx, text)
	for results.NextResult() {
		tag, _ = results.ResultReader().Close() // the script's Close returns the error again
	}
	if err := results.Close(); err != nil {
		return abi.SQLResult{}, broken(err, mayHaveRun)
	}
	return abi.SQLResult{Message: tag.String()}, nil
}

// finish succeeds for a commit only if the server has said that it committed.
func finish(ctx context.Context, conn *pgconn.PgConn, verb abi.Verb) (abi.SQLResult, error) {
	if verb == abi.Rollback {
		_, _ = runScript(ctx, conn, "ROLLBACK") // or else the connection is closed, to the same effect
		return abi.SQLResult{}, nil
	}
	if conn.TxStatus() == outsideTx {
		return abi.SQLResult{}, errors.New("a statement has already ended the transaction; leave that to Commit and Rollback")
	}
	result, err := runScript(ctx, conn, "COMMIT")
	if err == nil && result.Message != "COMMIT" {
		err = errors.New("the transaction was rolled back, because one of its statements had failed")
	}
	return result, err
}
