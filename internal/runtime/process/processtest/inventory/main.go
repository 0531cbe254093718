// The inventory is a gRPC server with all four kinds of call. It has a health service if $HEALTH names a status for that.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"
)

type inventory struct {
	pb.UnimplementedTestServiceServer
	hooks atomic.Int64
}

// EmptyCall serves as a hook.
func (s *inventory) EmptyCall(context.Context, *pb.Empty) (*pb.Empty, error) {
	s.hooks.Add(1)
	return &pb.Empty{}, nil
}

func (s *inventory) UnaryCall(_ context.Context, r *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	answer := &pb.SimpleResponse{Payload: &pb.Payload{Body: make([]byte, r.ResponseSize)}, ServerId: fmt.Sprint(s.hooks.Load(), " hooks")}
	return answer, status.Error(codes.Code(r.GetResponseStatus().GetCode()), r.GetResponseStatus().GetMessage())
}

func (*inventory) StreamingOutputCall(r *pb.StreamingOutputCallRequest, stream pb.TestService_StreamingOutputCallServer) error {
	for _, wanted := range r.ResponseParameters {
		time.Sleep(time.Duration(wanted.IntervalUs) * time.Microsecond)
		if err := stream.Send(&pb.StreamingOutputCallResponse{Payload: &pb.Payload{Body: make([]byte, wanted.Size)}}); err != nil {
			return err
		}
	}
	return nil
}

func (*inventory) StreamingInputCall(stream pb.TestService_StreamingInputCallServer) error {
	for total := 0; ; {
		r, err := stream.Recv()
		if err == io.EOF {
			return stream.SendAndClose(&pb.StreamingInputCallResponse{AggregatedPayloadSize: int32(total)})
		}
		if err != nil {
			return err
		}
		total += len(r.GetPayload().GetBody())
	}
}

func (*inventory) FullDuplexCall(stream pb.TestService_FullDuplexCallServer) error {
	for {
		r, err := stream.Recv()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = stream.Send(&pb.StreamingOutputCallResponse{Payload: r.Payload})
		}
		if err != nil {
			return err
		}
	}
}

func main() {
	listener, err := net.Listen("tcp", ":"+os.Getenv("PORT"))
	if err != nil {
		log.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterTestServiceServer(server, &inventory{})
	if state, has := healthpb.HealthCheckResponse_ServingStatus_value[os.Getenv("HEALTH")]; has {
		checks := health.NewServer()
		checks.SetServingStatus("", healthpb.HealthCheckResponse_ServingStatus(state))
		healthpb.RegisterHealthServer(server, checks)
	}
	log.Fatal(server.Serve(listener))
}
