package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Each host is a network namespace with a loopback address, and the benchmark's own namespace routes between them. Packets that
// need a delay or a loss pass through a TUN device, because not every kernel has netem. Those of clients never do.

const (
	routerAddress = "127.1.0.1"
	shaperDevice  = "shaper"
	shaperTable   = 100
	maxPacketSize = 1500
	// maxDelayedCount bounds the packets in transit with one delay. Further ones are lost.
	maxDelayedCount = 30_000
)

var firstHost = netip.MustParseAddr("127.1.0.10")

func formatHostAddress(index int) string {
	return fmt.Sprint("127.1.0.", int(firstHost.As4()[3])+index)
}

func formatHostName(index int) string { return fmt.Sprint("host", index) }

// pathCondition describes one direction between two hosts.
type pathCondition struct {
	delay        time.Duration
	lossFraction float64
	// Packets of at most safeSize bytes are never lost.
	safeSize int
}

type network struct {
	device       *os.File
	getCondition atomic.Pointer[func(from, to int) pathCondition]
}

func runScript(format string, arguments ...any) error {
	script := fmt.Sprintf(format, arguments...)
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("run %q: %w: %s", script, err, output)
	}
	return nil
}

const loopbackScript = `cd /proc/sys/net/ipv4; echo 1 >conf/all/route_localnet; echo 0 >conf/all/rp_filter; echo 0 >conf/default/rp_filter
	ip link set lo up; ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo`

// createNetwork requires that the process has its own network and mount namespaces, which remove everything when it exits.
func createNetwork(hostCount int) (*network, error) {
	err := runScript(loopbackScript+"; echo 1 >ip_forward; ip address add %s/32 dev lo; mount -t tmpfs tmpfs /run", routerAddress)
	for index := 0; index < hostCount && err == nil; index++ {
		err = runScript(`ip netns add %[1]s; ip link add %[1]s up type veth peer eth0 netns %[1]s
			ip address add %[3]s peer %[2]s dev %[1]s scope global
			ip netns exec %[1]s sh -ec '%[4]s; ip link set eth0 up; ip address add %[2]s peer %[3]s dev eth0 scope global; ip route add 127.1.0.0/24 via %[3]s'`,
			formatHostName(index), formatHostAddress(index), routerAddress, loopbackScript)
	}
	if err != nil {
		return nil, err
	}
	descriptor, openErr := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	request, err := unix.NewIfreq(shaperDevice)
	if err := errors.Join(openErr, err); err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	n := &network{device: os.NewFile(uintptr(descriptor), shaperDevice)}
	go n.forwardPackets()
	return n, runScript(`ip link set %[1]s up txqueuelen %[3]d; ip route add default dev %[1]s table %[2]d
		ip rule add priority 10 iif %[1]s lookup main; ip rule add priority 10 iif lo lookup main`, shaperDevice, shaperTable, maxDelayedCount)
}

// setConditions applies getCondition to the paths between the first hostCount hosts, in place of the previous conditions.
func (n *network) setConditions(hostCount int, getCondition func(from, to int) pathCondition) error {
	n.getCondition.Store(&getCondition)
	commands := []string{fmt.Sprint("rule flush table ", shaperTable)}
	for from := range hostCount {
		for to := range hostCount {
			if from != to && getCondition(from, to) != (pathCondition{}) {
				commands = append(commands, fmt.Sprintf("rule add priority 20 from %s to %s lookup %d", formatHostAddress(from), formatHostAddress(to), shaperTable))
			}
		}
	}
	return runScript("echo '%s' | ip -batch -", strings.Join(commands, "\n"))
}

func (n *network) clearConditions() error {
	return n.setConditions(0, func(int, int) pathCondition { return pathCondition{} })
}

type delayedPacket struct {
	data    *[maxPacketSize]byte
	size    int
	dueTime time.Time
}

var packetPool = sync.Pool{New: func() any { return new([maxPacketSize]byte) }}

func (n *network) forwardPackets() {
	// These are the offsets of the last bytes of the addresses in an IPv4 header.
	const sourceOffset, destinationOffset = 15, 19
	queues := map[time.Duration]chan delayedPacket{}
	for {
		data := packetPool.Get().(*[maxPacketSize]byte)
		size, err := n.device.Read(data[:])
		if err != nil {
			panic(err)
		}
		if data[0]>>4 != 4 {
			continue
		}
		condition := (*n.getCondition.Load())(int(data[sourceOffset]-firstHost.As4()[3]), int(data[destinationOffset]-firstHost.As4()[3]))
		if size > condition.safeSize && rand.Float64() < condition.lossFraction {
			continue
		}
		if queues[condition.delay] == nil {
			queues[condition.delay] = make(chan delayedPacket, maxDelayedCount)
			go n.deliverPackets(queues[condition.delay])
		}
		select {
		case queues[condition.delay] <- delayedPacket{data, size, time.Now().Add(condition.delay)}:
		default:
		}
	}
}

func (n *network) deliverPackets(queue <-chan delayedPacket) {
	for packet := range queue {
		// time.Sleep rounds up to a millisecond in an idle process.
		for remaining := time.Until(packet.dueTime); remaining > 0; remaining = time.Until(packet.dueTime) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
		}
		_, _ = n.device.Write(packet.data[:packet.size]) // A failure is one more lost packet.
		packetPool.Put(packet.data)
	}
}
