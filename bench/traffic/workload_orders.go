package traffic

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const selectOrdersPrefix = "SELECT `orders`.`id`, `orders`.`reference`, `orders`.`total_cents`, `orders`.`lock_version`, `orders`.`attributes`, `orders`.`note`, " +
	"`orders`.`customer_id`, `orders`.`status`, `orders`.`created_at` FROM `orders` WHERE "

// ordersWorkload is the requests of a shop, as text statements in the style of an ORM. Each request checks what it reads.
type ordersWorkload struct {
	orderData
	clientCount               int
	runCount                  uint64
	placedCount, updatedCount atomic.Int64
}

func newOrdersWorkload(b *benchmark, _ harness.Target) trafficWorkload {
	return &ordersWorkload{orderData: newOrderData(b.Seed, int64(b.orderCount)), clientCount: b.ThreadCount}
}

func (w *ordersWorkload) run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (harness.TrafficReport, error) {
	w.runCount++
	return closedLoop{endpoints[0], ordersDatabase, w.clientCount, w.seed + w.runCount}.run(ctx, duration, func(ctx context.Context, c *client) error {
		switch percentile := c.random.IntN(100); {
		case percentile < 25:
			return w.placeOrder(ctx, c)
		case percentile < 50:
			return w.updateOrder(ctx, c)
		case percentile < 85:
			return w.showOrder(ctx, c)
		default:
			return w.listOrders(ctx, c)
		}
	})
}

// parseInteger returns -1, which no column holds, for a malformed value.
func parseInteger(value sql.RawBytes) int64 {
	number, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		return -1
	}
	return number
}

func formatIDList(ids []int64) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.FormatInt(id, 10)
	}
	return "(" + strings.Join(texts, ", ") + ")"
}

// readOrders returns the totals of the orders by ID, and the lock version of the last one.
func (w *ordersWorkload) readOrders(ctx context.Context, c *client, condition string) (totals map[int64]int64, lockVersion int64, err error) {
	totals = map[int64]int64{}
	err = sqlclient.VisitRows(ctx, c, selectOrdersPrefix+condition, func(values []sql.RawBytes) error {
		totals[parseInteger(values[0])], lockVersion = parseInteger(values[2]), parseInteger(values[3])
		if string(values[5]) != w.getText(parseInteger(values[1]), orderNoteSize) || !strings.Contains(string(values[4]), `"revision": `+string(values[3])+",") {
			return fmt.Errorf("order %s with lock_version %s has attributes %s and note %q", values[0], values[3], values[4], values[5])
		}
		return nil
	})
	return totals, lockVersion, err
}

// checkItems requires that the order IDs, quantities and prices that query returns add up to the expected totals.
func checkItems(ctx context.Context, c *client, query string, expected map[int64]int64) error {
	actual := map[int64]int64{}
	err := sqlclient.VisitRows(ctx, c, query, func(values []sql.RawBytes) error {
		actual[parseInteger(values[0])] += parseInteger(values[1]) * parseInteger(values[2])
		return nil
	})
	if err == nil && (len(actual) == 0 || !maps.Equal(expected, actual)) {
		return fmt.Errorf("%s: expected totals %v, actual %v", query, expected, actual)
	}
	return err
}

func (w *ordersWorkload) readCustomer(ctx context.Context, c *client) (customerID int64, err error) {
	expected := drawScatteredID(c.random, w.customerCount)
	query := "SELECT `customers`.* FROM `customers` WHERE `customers`.`email` = '" + formatEmail(expected) + "' LIMIT 1"
	err = sqlclient.VisitRows(ctx, c, query, func(values []sql.RawBytes) error {
		customerID = parseInteger(values[0])
		return nil
	})
	if err == nil && customerID != expected {
		return 0, fmt.Errorf("%s: expected id %d, actual %d", query, expected, customerID)
	}
	return customerID, err
}

func readProducts(ctx context.Context, c *client, items []orderItem) error {
	prices := map[int64]int64{}
	for _, item := range items {
		prices[item.productID] = getPriceCents(item.productID)
	}
	return checkItems(ctx, c, "SELECT `products`.`id`, 1 AS `quantity`, `products`.`price_cents`, `products`.`name`, `products`.`description` "+
		"FROM `products` WHERE `products`.`id` IN "+formatIDList(slices.Collect(maps.Keys(prices))), prices)
}

func (w *ordersWorkload) placeOrder(ctx context.Context, c *client) error {
	if err := sqlclient.Execute(ctx, c, "BEGIN"); err != nil {
		return err
	}
	items := w.drawItems(c.random)
	customerID, err := w.readCustomer(ctx, c)
	if err := errors.Join(err, readProducts(ctx, c, items)); err != nil {
		return err
	}
	// After the insert, this update would upgrade the foreign key's shared lock, and could deadlock.
	err = sqlclient.Execute(ctx, c, fmt.Sprintf("UPDATE `customers` SET `spent_cents` = `spent_cents` + %d WHERE `customers`.`id` = %d", computeTotalCents(items), customerID))
	if err != nil {
		return err
	}
	result, err := c.ExecContext(ctx, insertOrdersPrefix+w.formatOrder("NULL", customerID, rand.Int64(), items))
	if err != nil {
		return err
	}
	orderID, err := result.LastInsertId()
	if err != nil {
		return err
	}
	w.placedCount.Add(1)
	return sqlclient.Execute(ctx, c, insertItemsPrefix+formatItems(orderID, items), "COMMIT")
}

func (w *ordersWorkload) updateOrder(ctx context.Context, c *client) error {
	if err := sqlclient.Execute(ctx, c, "BEGIN"); err != nil {
		return err
	}
	condition := fmt.Sprint("`orders`.`id` = ", drawScatteredID(c.random, w.orderCount))
	_, lockVersion, err := w.readOrders(ctx, c, condition+" LIMIT 1 FOR UPDATE")
	if err != nil {
		return err
	}
	statuses := []string{"paid", "packed", "shipped", "delivered"}
	w.updatedCount.Add(1)
	return sqlclient.Execute(ctx, c, fmt.Sprintf("UPDATE `orders` SET `status` = '%s', `lock_version` = %d, `attributes` = JSON_SET(`attributes`, '$.revision', %[2]d) WHERE %s",
		statuses[int(lockVersion)%len(statuses)], lockVersion+1, condition), "COMMIT")
}

func (w *ordersWorkload) showOrder(ctx context.Context, c *client) error {
	orderID := drawScatteredID(c.random, w.orderCount)
	totals, _, err := w.readOrders(ctx, c, fmt.Sprintf("`orders`.`id` = %d LIMIT 1", orderID))
	if err != nil {
		return err
	}
	return checkItems(ctx, c, fmt.Sprint("SELECT `order_items`.`order_id`, `order_items`.`quantity`, `products`.`price_cents`, `products`.`name` FROM `order_items` "+
		"INNER JOIN `products` ON `products`.`id` = `order_items`.`product_id` WHERE `order_items`.`order_id` = ", orderID), totals)
}

func (w *ordersWorkload) listOrders(ctx context.Context, c *client) error {
	customerID, err := w.readCustomer(ctx, c)
	if err != nil {
		return err
	}
	totals, _, err := w.readOrders(ctx, c, fmt.Sprintf("`orders`.`customer_id` = %d ORDER BY `orders`.`id` DESC LIMIT 10", customerID))
	if err != nil || len(totals) == 0 {
		return err
	}
	return checkItems(ctx, c, "SELECT `order_items`.`order_id`, `order_items`.`quantity`, `order_items`.`price_cents`, `order_items`.`product_id`, `order_items`.`id` "+
		"FROM `order_items` WHERE `order_items`.`order_id` IN "+formatIDList(slices.Collect(maps.Keys(totals))), totals)
}

func (w *ordersWorkload) check(ctx context.Context, writer sqlclient.Endpoint) error {
	pool := writer.Open(ordersDatabase)
	defer pool.Close()
	return errors.Join(
		harness.RequireInteger(ctx, pool, "SELECT COUNT(*) FROM orders", w.orderCount+w.placedCount.Load()),
		harness.RequireInteger(ctx, pool, "SELECT SUM(lock_version) FROM orders", w.updatedCount.Load()),
		harness.RequireInteger(ctx, pool, "SELECT (SELECT SUM(total_cents) FROM orders) - (SELECT SUM(quantity * price_cents) FROM order_items)", 0),
		harness.RequireInteger(ctx, pool, fmt.Sprintf("SELECT (SELECT SUM(spent_cents) FROM customers) - (SELECT SUM(total_cents) FROM orders WHERE id > %d)", w.orderCount), 0))
}
