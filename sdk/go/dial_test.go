package leaseflow

import (
	"context"
	"errors"
	"net"
	"testing"
)

func TestTheFirstAddressToAnswerIsTaken(t *testing.T) {
	living, _ := net.Pipe()
	connect := func(ctx context.Context, ip string) (net.Conn, error) {
		if ip == "living" {
			return living, nil
		} else if ip == "silent" {
			<-ctx.Done()
		}
		return nil, errors.New(ip)
	}
	if conn, err := race(context.Background(), []string{"silent", "closed", "living"}, connect); conn != living {
		t.Fatal(err)
	}
	if conn, err := race(context.Background(), []string{"closed", "closed"}, connect); conn != nil || err.Error() != "closed" {
		t.Fatal(conn, err)
	}
}
