package voter

import (
	"context"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// A client keeps what it reads, and may write it back. So records are compared with their
// checksums on the way out too. A mismatch only brings the next scrub forward, and that decides.

// checkAnswer is an interceptor for calls.
func (m *member) checkAnswer(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	answer, err := handle(ctx, request)
	if err == nil {
		err = m.checkOutgoing(answer)
	}
	return answer, err
}

// checkStream is an interceptor for watches, which read the database when they begin in the past.
func (m *member) checkStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(server, checkedStream{stream, m})
}

type checkedStream struct {
	grpc.ServerStream
	member *member
}

func (s checkedStream) SendMsg(message any) error {
	if err := s.member.checkOutgoing(message); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

func (m *member) checkOutgoing(message any) error {
	if m.scrubber.knows(recordsIn(message)) || m.scrub() == nil {
		return nil
	}
	return rpctypes.ErrGRPCStopped // which it is about to be; a write may have taken effect
}

// recordsIn returns the records in one of etcd's answers.
func recordsIn(message any) (records []*mvccpb.KeyValue) {
	switch answer := message.(type) {
	case *etcdserverpb.RangeResponse:
		return answer.GetKvs()
	case *etcdserverpb.TxnResponse:
		for _, part := range answer.GetResponses() {
			records = append(records, part.GetResponseRange().GetKvs()...)
			records = append(records, recordsIn(part.GetResponseTxn())...)
		}
	case *etcdserverpb.WatchResponse:
		for _, event := range answer.GetEvents() {
			records = append(records, event.GetKv())
		}
	}
	return records
}

// knows reports whether each record is as the last scrub found it, or newer than that.
func (s *scrubber) knows(records []*mvccpb.KeyValue) bool {
	if len(records) == 0 {
		return true
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	var stored []byte
	for _, record := range records {
		if len(record.GetValue()) == 0 || record.ModRevision > s.sums.newest.Main { // a deletion has no value
			continue
		}
		stored, _ = proto.MarshalOptions{}.MarshalAppend(stored[:0], record) // a failure is a mismatch
		if !s.sums.sound[stamp{record.ModRevision, crc32.ChecksumIEEE(stored)}] {
			return false
		}
	}
	return s.damage == nil
}
