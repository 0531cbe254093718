package pgpool

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/abi"
)

func TestFaultsAreToldFromRefusalsOfData(t *testing.T) {
	for _, c := range []struct {
		text, code string
		fault      bool
	}{
		{"SELECT 1", "42P01", true}, {"SELECT 1", "57P01", true}, {"SELECT 1", "55P03", true}, {"SELECT 1", "40001", true},
		{"SELECT 1", "22012", true}, {"SELECT 1", "P0001", true}, {"SELECT 1 FOR UPDATE NOWAIT", "40001", true},
		{"INSERT", "23505", false}, {"SELECT 1 FOR UPDATE NOWAIT", "55P03", false},
	} {
		query, _ := (&pgproto3.Query{String: c.text}).Encode(nil)
		answer, _ := (&pgproto3.DataRow{Values: [][]byte{make([]byte, 1000)}}).Encode(nil)
		answer, _ = (&pgproto3.ErrorResponse{Severity: "ERROR", Code: c.code}).Encode(answer)
		answer, _ = (&pgproto3.ReadyForQuery{TxStatus: outsideTx}).Encode(answer)
		for _, size := range []int{1, 7, 600, len(answer)} {
			var s Statements
			var faults []bool
			ended := func(_ [32]byte, err error) { faults = append(faults, err != nil) }
			s.Follow(abi.AppendSessionCall(nil, abi.SessionCall{Steps: abi.Borrow | abi.Send, Loan: 1, Data: query}), nil, ended)
			for piece := range slices.Chunk(answer, size) {
				s.Follow(abi.AppendSessionCall(nil, abi.SessionCall{Steps: abi.Receive, Loan: 1}), piece, ended)
			}
			if !slices.Equal(faults, []bool{c.fault}) {
				t.Errorf("%s for %q, in pieces of %d: the faults are %v", c.code, c.text, size, faults)
			}
		}
	}
}
