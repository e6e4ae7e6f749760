// This application is given a tenant's data source, and fails if GORM doesn't behave as the manual says.
package main

import (
	"database/sql"
	"errors"
	"log"
	"os"

	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"paddock/client"
)

type Customer struct {
	ID       uint
	Name     string    `gorm:"uniqueIndex"`
	Invoices []Invoice `gorm:"constraint:OnDelete:CASCADE"`
}

type Invoice struct {
	ID, CustomerID uint
	Cents          int64
}

type strictCustomer struct {
	ID   uint
	Name string `gorm:"uniqueIndex;not null;default:x"`
}

func (strictCustomer) TableName() string { return "customers" }

func want(got, want error) {
	if !errors.Is(got, want) {
		log.Panicf("got %v, want %v", got, want)
	}
}

func main() {
	db, err := sql.Open("paddock", os.Args[1])
	want(err, nil)
	orm, err := gorm.Open(sqlite.New(sqlite.Config{Conn: db}), &gorm.Config{TranslateError: true, Logger: logger.Discard})
	want(err, nil)
	for range 2 {
		want(orm.AutoMigrate(&Customer{}, &Invoice{}), nil)
	}
	want(orm.Create(&Customer{Name: "Initech", Invoices: []Invoice{{Cents: 100}, {Cents: 200}}}).Error, nil)
	want(orm.Create(&Customer{Name: "Initech"}).Error, gorm.ErrDuplicatedKey)
	want(orm.Create(&Customer{ID: 1, Name: "Hooli"}).Error, gorm.ErrDuplicatedKey)
	want(orm.Create(&Invoice{CustomerID: 7}).Error, gorm.ErrForeignKeyViolated)

	// The statement has kept a row, which a translation would hide.
	want(orm.Exec("INSERT OR FAIL INTO customers(name) VALUES ('Globex'), ('Initech')").Error, client.ErrOutcomeUnknown)
	if _, err := db.Exec("INSERT INTO customers(name) VALUES ('Initech')"); client.Code(err) != "SQLITE_CONSTRAINT" {
		log.Panicf("without GORM, a duplicate gives %v", err)
	}
	want(orm.AutoMigrate(&strictCustomer{}), gorm.ErrForeignKeyViolated)
	var customer Customer
	want(orm.Preload("Invoices").First(&customer).Error, nil)
	if len(customer.Invoices) != 2 {
		log.Panicf("the first customer is %+v", customer)
	}
}
