package leaseflow

import "testing"

func TestAdviceWithNoURLRetractsARoute(t *testing.T) {
	known, oslo := routes{workers: []*worker{{url: "a"}}}, pattern{"pay", "city", "oslo"}
	for _, url := range []string{"a", "stranger", ""} {
		known.learn(&advice{oslo, url, 9})
		if _, isKept := known.learned[oslo]; isKept != (url != "") {
			t.Fatalf("after advice for %q, that it has a route is %v", url, isKept)
		}
	}
}
