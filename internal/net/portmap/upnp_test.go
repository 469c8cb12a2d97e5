package portmap

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// action is a request to a UPnP service.
type action struct {
	XMLName           xml.Name
	NewExternalPort   uint16
	NewInternalClient string
	NewLeaseDuration  int
	service           string
}

// device is a made-up UPnP router on loopback, with an IP and a PPP connection.
type device struct {
	// names is the host in its answers to searches, if that is not its own.
	names string
	// quirk may answer an action, and then reports true.
	quirk func(http.ResponseWriter, action) bool

	mu     sync.Mutex
	mapped []string
}

var loopback = netip.MustParseAddr("127.0.0.1")

// find starts the device, and searches for it from a machine with some gateway.
func (d *device) find(t *testing.T, gateway netip.Addr) (router, error) {
	web := httptest.NewServer(d)
	t.Cleanup(web.Close)
	ssdp, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopback.AsSlice()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = ssdp.Close() })
	go func() {
		location := strings.Replace(web.URL, loopback.String(), cmp.Or(d.names, loopback.String()), 1)
		if _, from, err := ssdp.ReadFrom(make([]byte, 2048)); err == nil {
			_, _ = ssdp.WriteTo([]byte("HTTP/1.1 200 OK\r\nLOCATION: "+location+"\r\n\r\n"), from)
		}
	}()
	return searchAt(t.Context(), link{gateway, loopback}, ssdp.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (d *device) ask(t *testing.T) (grant, error) {
	r, err := d.find(t, loopback)
	if err != nil {
		t.Fatal(err)
	}
	return r.add(t.Context(), 7707, 7707)
}

func (d *device) expectMapped(t *testing.T, want ...string) {
	_, err := d.ask(t)
	d.mu.Lock()
	defer d.mu.Unlock()
	if (err == nil) != (len(want) > 0) || !slices.Equal(d.mapped, want) {
		t.Errorf("the router has mapped %q: %v", d.mapped, err)
	}
}

func (d *device) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		const service = `<service><serviceType>urn:schemas-upnp-org:service:WAN%[1]sConnection:1</serviceType>
			<controlURL>/%[1]s</controlURL></service>`
		_, _ = io.WriteString(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>`+
			fmt.Sprintf(service, "IP")+fmt.Sprintf(service, "PPP")+`</serviceList></device></root>`)
		return
	}
	var envelope struct {
		Body struct {
			Action action `xml:",any"`
		}
	}
	_ = xml.NewDecoder(r.Body).Decode(&envelope) // or else nothing is mapped
	a := envelope.Body.Action
	if a.service = r.URL.Path[1:]; d.quirk != nil && d.quirk(w, a) {
		return
	}
	if a.adds() {
		d.mu.Lock()
		defer d.mu.Unlock()
		mapped := fmt.Sprint(a.service, " ", a.NewExternalPort, " to ", a.NewInternalClient, " for ", a.NewLeaseDuration)
		d.mapped = append(d.mapped, mapped)
	}
	answerStatus(w, "Connected")
}

func (a action) adds() bool { return a.XMLName.Local == "AddPortMapping" }

const envelopeStart = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>`

func answer(w io.Writer, body string) bool {
	_, _ = io.WriteString(w, envelopeStart+body+`</s:Body></s:Envelope>`)
	return true
}

func answerStatus(w io.Writer, status string) bool {
	return answer(w, `<Response><NewConnectionStatus>`+status+`</NewConnectionStatus></Response>`)
}

func refuse(w http.ResponseWriter, code string) bool {
	w.WriteHeader(http.StatusInternalServerError)
	return answer(w, `<s:Fault><detail><UPnPError><errorCode>`+code+`</errorCode></UPnPError></detail></s:Fault>`)
}

func TestAnEndlessReplyIsCutOff(t *testing.T) {
	d := device{quirk: func(w http.ResponseWriter, a action) bool {
		return a.adds() && answer(w, strings.Repeat("<a>", 1<<20))
	}}
	if _, err := d.ask(t); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("the reply was read to its end: %v", err)
	}
}

func TestOnlyTheGatewayIsTakenForARouter(t *testing.T) {
	long.Test(t)
	_, err := new(device).find(t, loopback.Next())
	if err == nil || !strings.Contains(err.Error(), "no UPnP router has answered") {
		t.Errorf("another device's answer was followed: %v", err)
	}
}

func TestRequestsGoToTheGatewayWhateverHostItNames(t *testing.T) {
	d := device{names: loopback.Next().String()}
	d.expectMapped(t, "IP 7707 to 127.0.0.1 for 3600")
}

func TestARouterWithOnlyPermanentLeasesMapsThePort(t *testing.T) {
	d := device{quirk: func(w http.ResponseWriter, a action) bool { return a.NewLeaseDuration != 0 && refuse(w, "725") }}
	d.expectMapped(t, "IP 7707 to 127.0.0.1 for 0")
}

func TestThePortIsMappedOnTheConnectionThatIsInUse(t *testing.T) {
	d := device{quirk: func(w http.ResponseWriter, a action) bool {
		return a.service == "IP" && answerStatus(w, "Disconnected")
	}}
	d.expectMapped(t, "PPP 7707 to 127.0.0.1 for 3600")
}

func TestARouterThatGivesNoStatusMapsThePort(t *testing.T) {
	d := device{quirk: func(w http.ResponseWriter, a action) bool { return !a.adds() && refuse(w, "401") }}
	d.expectMapped(t, "IP 7707 to 127.0.0.1 for 3600")
}

func TestAnotherPortIsTakenOnlyIfTheRouterRefusesTheFirst(t *testing.T) {
	breaksOff := device{quirk: func(_ http.ResponseWriter, a action) bool { return a.NewExternalPort == 7707 }}
	breaksOff.expectMapped(t)
	refuses := device{quirk: func(w http.ResponseWriter, a action) bool {
		return a.NewExternalPort == 7707 && refuse(w, "718")
	}}
	if granted, err := refuses.ask(t); err != nil || granted.outer < firstDynamicPort {
		t.Errorf("it was granted %v: %v", granted, err)
	}
}

func TestAMappingThatARouterRefusesToRenewKeepsItsPortIfItIsOurs(t *testing.T) {
	for holder, isKept := range map[string]bool{"127.0.0.1": true, "127.0.0.2": false} {
		var removed atomic.Bool
		d := device{quirk: func(w http.ResponseWriter, a action) bool {
			switch a.XMLName.Local {
			case "GetSpecificPortMappingEntry":
				return answer(w, `<Response><NewInternalPort>7707</NewInternalPort>`+
					`<NewInternalClient>`+holder+`</NewInternalClient></Response>`)
			case "DeletePortMapping":
				removed.Store(true)
			}
			return a.adds() && a.NewExternalPort == 7707 && !removed.Load() && refuse(w, "718")
		}}
		if granted, err := d.ask(t); err != nil || (granted.outer == 7707) != isKept || removed.Load() != isKept {
			t.Errorf("with a mapping to %s it was granted %v, and removed that: %v; %v", holder, granted, removed.Load(), err)
		}
	}
}
