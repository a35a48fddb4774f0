package leaseflow_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"leaseflow"
)

func Example() {
	client, err := leaseflow.New(leaseflow.Config{URLs: []string{"http://10.0.1.1:7400", "http://10.0.1.2:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	var paid struct{ Left int64 }
	payment := map[string]any{"from": "ann", "to": "bo", "cents": 250}
	err = client.Run(context.Background(), "pay", payment, &paid, leaseflow.WithID(leaseflow.ID{Name: "order-17"}))

	var aborted *leaseflow.AbortedError
	var unknown *leaseflow.UnknownError
	switch {
	case err == nil:
		fmt.Println("paid, and left with", paid.Left)
	case errors.As(err, &aborted):
		fmt.Println("declined:", aborted.Code)
	case errors.As(err, &unknown):
		fmt.Println("ask again later about", unknown.ID.Name)
	default:
		log.Fatal(err)
	}
}
