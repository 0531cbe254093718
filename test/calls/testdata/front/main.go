// Front calls inventory by gRPC, and is a reverse proxy for waitingroom.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
)

// converse makes a unary call, and then takes turns on a stream. It returns the sizes of the answers.
func converse(ctx context.Context, inventory pb.TestServiceClient) (sizes []int, err error) {
	unary, err := inventory.UnaryCall(ctx, &pb.SimpleRequest{ResponseSize: 7})
	if err != nil {
		return nil, err
	}
	sizes = append(sizes, len(unary.Payload.Body))
	stream, err := inventory.FullDuplexCall(ctx)
	if err != nil {
		return nil, err
	}
	for _, size := range []int{1, 100_000} {
		if err := stream.Send(&pb.StreamingOutputCallRequest{Payload: &pb.Payload{Body: make([]byte, size)}}); err != nil {
			return nil, err
		}
		answer, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		sizes = append(sizes, len(answer.Payload.Body))
	}
	return sizes, stream.CloseSend()
}

func main() {
	conn, err := grpc.NewClient("inventory.forktree.internal:80", grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("/ready", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/grpc", func(w http.ResponseWriter, r *http.Request) {
		sizes, err := converse(r.Context(), pb.NewTestServiceClient(conn))
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(w, sizes)
	})
	http.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "waitingroom.forktree.internal"}))
	log.Fatal(http.ListenAndServe(":8080", nil))
}
