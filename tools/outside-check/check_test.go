package main

import "testing"

func TestAValueThatNoJobWroteIsAFindingInABackupToo(t *testing.T) {
	for _, writer := range []string{"-1", "2"} {
		job := &Job{Number: 1, Steps: []Step{{Key: "account/1", Verb: "write", Amount: 1}}}
		body := `{"status":"committed","result":[{"by":` + writer + `,"n":1}]}`
		job.Calls = []Call{{Kind: "run", Start: 1, End: 2, Code: 200, Body: body}}
		backup := Backup{Start: 3, End: 4, Export: map[string]string{}}
		checker := check(&History{Jobs: []*Job{job}, Backups: []Backup{backup}})
		if checker.Counts["2: read of no commit"] == 0 || checker.Counts["backup: lacks what a commit saw"] == 0 {
			t.Errorf("by %s: %v", writer, checker.Counts)
		}
	}
}
