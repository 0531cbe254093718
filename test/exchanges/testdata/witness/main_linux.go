package main

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	"google.golang.org/grpc"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
)

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:8080")
	if err != nil {
		log.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(witness), Protocols: new(http.Protocols)}
	switch os.Args[1] {
	case "grpc":
		rpc := grpc.NewServer(grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 20 * time.Millisecond}))
		pb.RegisterTestServiceServer(rpc, echo{})
		log.Fatal(rpc.Serve(listener))
	case "caller":
		server.Handler = http.HandlerFunc(tunnel)
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	log.Fatal(server.Serve(listener))
}

// tunnel lends its client a connection for calls to the function ?to.
func tunnel(w http.ResponseWriter, r *http.Request) {
	if r.FormValue("to") == "" {
		return
	}
	callee, err := net.Dial("tcp", r.FormValue("to")+".forktree.internal:80")
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer callee.Close()
	client, _, _ := http.NewResponseController(w).Hijack()
	defer client.Close()
	io.WriteString(client, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n")
	go func() {
		if _, err := io.Copy(callee, client); err != nil { // an answer may still be on its way
			io.Copy(io.Discard, client)
		}
		callee.Close()
	}()
	io.Copy(client, callee)
}

type echo struct {
	pb.UnimplementedTestServiceServer
}

func noteCall(ctx context.Context) { note(metadata.ValueFromIncomingContext(ctx, "id")[0], "ran") }

func (echo) UnaryCall(ctx context.Context, r *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	noteCall(ctx)
	time.Sleep(10 * time.Millisecond) // so that faults find calls under way
	return &pb.SimpleResponse{Payload: r.Payload}, nil
}

func (echo) FullDuplexCall(stream pb.TestService_FullDuplexCallServer) error {
	noteCall(stream.Context())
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
