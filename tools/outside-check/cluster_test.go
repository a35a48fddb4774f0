package main

import (
	"os"
	"syscall"
	"testing"
)

func TestARestartedNodeIsNotInTheDriversProcessGroup(t *testing.T) {
	node := &Node{Log: os.DevNull, Command: []string{"sleep", "600"}, isDown: true}
	(&Cluster{stores: []*Node{node}}).start()
	defer syscall.Kill(node.Pid, syscall.SIGKILL)
	if must(syscall.Getpgid(node.Pid)) == syscall.Getpgrp() {
		t.Error("it would get a SIGHUP if it were paused when the driver's shell exits")
	}
}
