// Package progress shows the progress of long operations: a bar on a terminal, plain lines otherwise.
package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

const (
	plainLineInterval = 2 * time.Second
	barWidth          = 30
	barSteps          = 1000
)

// FormatBar returns a static bar with its percentage for fraction, from 0 to 1.
func FormatBar(fraction float64) string {
	fraction = min(max(fraction, 0), 1)
	filledWidth := int(fraction * barWidth)
	return fmt.Sprintf("[%s%s] %.0f%%", strings.Repeat("=", filledWidth), strings.Repeat("-", barWidth-filledWidth), 100*fraction)
}

// Display shows one task at a time. It is safe for concurrent use.
type Display struct {
	output     io.Writer
	isTerminal bool

	mutex        sync.Mutex
	task         string
	detail       atomic.Pointer[string]
	container    *mpb.Progress
	bar          *mpb.Bar
	lastLineTime time.Time
}

// NewDisplay returns a display that writes to output.
func NewDisplay(output io.Writer) *Display {
	file, isFile := output.(*os.File)
	return &Display{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

// Update shows task at fraction, from 0 to 1. A new task ends the previous one.
func (d *Display) Update(task string, fraction float64, detail string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if task != d.task {
		d.endTask(true)
	}
	d.task = task
	d.detail.Store(&detail)
	fraction = min(max(fraction, 0), 1)
	if !d.isTerminal {
		if time.Since(d.lastLineTime) >= plainLineInterval {
			d.lastLineTime = time.Now()
			fmt.Fprintf(d.output, "%-12s %3.0f%%  %s\n", task, 100*fraction, detail)
		}
		return
	}
	if d.bar == nil {
		d.container = mpb.New(mpb.WithOutput(d.output), mpb.WithWidth(barWidth))
		d.bar = d.container.AddBar(barSteps,
			mpb.PrependDecorators(decor.Name(task, decor.WC{W: 12, C: decor.DindentRight})),
			mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return *d.detail.Load() })))
	}
	// A bar that reaches its total stops accepting updates.
	d.bar.SetCurrent(min(int64(fraction*barSteps), barSteps-1))
}

// Printf ends the current task and prints a line.
func (d *Display) Printf(format string, arguments ...any) {
	d.End(true)
	fmt.Fprintf(d.output, format+"\n", arguments...)
}

// End ends the current task, with a full bar if it succeeded.
func (d *Display) End(succeeded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endTask(succeeded)
}

func (d *Display) endTask(succeeded bool) {
	if d.bar != nil {
		if succeeded {
			d.bar.SetCurrent(barSteps)
		} else {
			d.bar.Abort(false)
		}
		d.container.Wait()
	}
	d.task, d.bar, d.lastLineTime = "", nil, time.Time{}
}
