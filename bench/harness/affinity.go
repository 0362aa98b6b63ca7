package harness

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// readInitialStatus is first called before the benchmark changes its own affinity.
var readInitialStatus = sync.OnceValues(func() (procfs.ProcStatus, error) {
	process, err := procfs.Self()
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return process.NewStatus()
})

// FormatCores returns a list for taskset. firstIndex and endIndex select from the cores that the benchmark was started with.
func FormatCores(firstIndex, endIndex int) (string, error) {
	status, err := readInitialStatus()
	if err != nil {
		return "", err
	}
	if coreCount := len(status.CpusAllowedList); firstIndex >= coreCount || endIndex > coreCount {
		return "", fmt.Errorf("the options reserve more than the %d available cores", coreCount)
	}
	var cores []string
	for _, core := range status.CpusAllowedList[firstIndex:endIndex] {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	return strings.Join(cores, ","), nil
}

// SetAffinity confines every thread of pid to the cores of formatCores.
func SetAffinity(pid, firstIndex, endIndex int) error {
	cores, err := FormatCores(firstIndex, endIndex)
	if err != nil {
		return err
	}
	output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cores, strconv.Itoa(pid)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	return nil
}
