package voter

import (
	"context"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/control/catalog/checksum"
)

// A client keeps what it reads, and may write it back. So records are compared with their
// checksums on the way out too. A mismatch only brings the next scrub forward, and that decides.

// checkAnswer is an interceptor for calls. It also keeps a damaged write out of the log, where it would end every member.
func (m *member) checkAnswer(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := checksum.Check(checksum.RecordsIn(request)...); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if m.beginAnswers(ctx) != nil {
		return nil, rpctypes.ErrGRPCTimeout
	}
	answer, err := handle(ctx, request)
	if m.noteAnswer() != nil {
		return nil, rpctypes.ErrGRPCTimeout // after which a write may have taken effect
	}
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
	if m.scrubber.knows(checksum.RecordsIn(message)) || m.scrub() == nil {
		return nil
	}
	return rpctypes.ErrGRPCStopped // which it is about to be; a write may have taken effect
}

// knows reports whether each record is as the last scrub found it, or is newer and as its writer sent it.
func (s *scrubber) knows(records []*mvccpb.KeyValue) bool {
	if len(records) == 0 {
		return true
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	var stored []byte
	for _, record := range records {
		if len(record.GetValue()) == 0 { // a deletion
			continue
		}
		if record.ModRevision > s.sums.newest.Main {
			if checksum.Check(record) != nil {
				return false
			}
			continue
		}
		stored, _ = proto.MarshalOptions{}.MarshalAppend(stored[:0], record) // a failure is a mismatch
		if !s.sums.sound[stamp{record.ModRevision, crc32.ChecksumIEEE(stored)}] {
			return false
		}
	}
	return s.damage == nil
}
