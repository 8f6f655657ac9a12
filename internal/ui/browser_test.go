package ui

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/testenv"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots to this directory")

// browserPage is the page of a cluster in headless Chromium.
type browserPage struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, cluster Cluster) browserPage {
	// The defaults disable background networking, and the sandbox only for root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(testenv.RequireProgram(t, "chromium")),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	handler, path := NewHandler(cluster)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	page := browserPage{t, ctx}
	page.runActions(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(server.URL+path))
	return page
}

func (p browserPage) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func (p browserPage) waitForText(selector, expected string) {
	p.t.Helper()
	expression := fmt.Sprintf(`document.querySelector(%q)?.textContent.replaceAll("\u00a0", " ").includes(%q)`, selector, expected)
	_, err := chromedp.Run(p.ctx, chromedp.Poll[bool](expression))
	require.NoError(p.t, err, "%s does not contain %q", selector, expected)
}

func (p browserPage) saveScreenshot(name string) {
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.MkdirAll(*screenshotDirectory, 0o755))
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
}

func TestPageListsClusterAndKeepsUserTextLiteral(t *testing.T) {
	cluster := newFakeCluster()
	page := openPage(t, cluster)
	page.waitForText("#health.success", "healthy")
	page.waitForText("#nodes", "2.0 TiB of 8.0 TiB")
	page.waitForText("#moves", "62%")
	page.waitForText("#volume-count", "1–12 of 12,000")
	page.runActions(chromedp.Click("#next-page"))
	page.waitForText("#volumes a", "orders-00012")
	page.runActions(chromedp.SendKeys("#filter", "Team=shop 11999"))
	page.waitForText("#volume-count", "1–1 of 1")
	page.waitForText("#volumes", markup)
	page.runActions(chromedp.Click("#volumes a"))
	page.waitForText("#events", markup)
	page.waitForText(".finding code", "restore orders-11999")

	cluster.isUnreachable.Store(true)
	page.waitForText("#health", "unreachable")
	page.waitForText("#status-error", markup)
	page.runActions(chromedp.EmulateViewport(600, 900))
	page.saveScreenshot("narrow")
}

func TestTimelineZooms(t *testing.T) {
	page := openPage(t, newFakeCluster())
	page.runActions(chromedp.Click("#volumes tr:nth-child(4) a"))
	page.waitForText("#timeline-range", "1 h per bar")
	page.waitForText(".finding.possible-encryption code", "--to 2026-03-08T02:12:34.")
	page.saveScreenshot("overview")
	page.runActions(chromedp.Click(".finding button"))
	page.waitForText("#timeline-range", "2026-03-07 23:32")
	page.saveScreenshot("finding")
	page.runActions(chromedp.DragAndDropXY(480, 300, 500, 300))
	page.waitForText("#timeline-range", "· 5 s per bar")
	page.runActions(chromedp.DragAndDropXY(800, 300, 450, 300))
	page.waitForText("#timeline-range", "· 1 s per bar")
	page.saveScreenshot("seconds")
	page.runActions(chromedp.Click("#zoom-out"))
	page.waitForText("#timeline-range", "· 2 s per bar")
	page.runActions(chromedp.Click(`[data-seconds="60"]`))
	page.waitForText("#history-error", "the range is empty")
	page.runActions(chromedp.Click("#zoom-all"))
	page.waitForText("#timeline-range", "1 h per bar")
}
