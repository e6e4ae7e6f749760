<?php

// Migrates, or makes a transfer for each line, as books_test.go describes. tenants.php comes from the manual.

require 'Illuminate/Database/autoload.php';
require 'tenants.php';

use Illuminate\Database\Capsule\Manager;
use Illuminate\Database\Eloquent\Model;
use Illuminate\Database\Migrations\{DatabaseMigrationRepository, Migrator};
use Illuminate\Filesystem\Filesystem;
use Illuminate\Support\Facades\{DB, Facade, Schema};

class Entry extends Model
{
    public $timestamps = false;
    protected $guarded = [];
}

class Account extends Model
{
    public $timestamps = false;

    public function entries()
    {
        return $this->hasMany(Entry::class);
    }
}

$capsule = new Manager;
$capsule->addConnection(['driver' => 'sqlite'], 'tenant');
$capsule->bootEloquent();
$db = $capsule->getDatabaseManager();
Facade::setFacadeApplication(['db' => $db]);
class_alias(DB::class, 'DB');
class_alias(Schema::class, 'Schema');

if ($argc > 1) {
    useTenant($db, 'acme');
    $log = new DatabaseMigrationRepository($db, 'migrations');
    $log->createRepository();
    (new Migrator($log, $db, new Filesystem))->run(['migrations']);
    foreach ([fn ($t) => $t->text('name')->change(), fn ($t) => $t->renameColumn('name', 'title'), fn ($t) => $t->dropColumn('name')] as $change) {
        try {
            Schema::table('accounts', $change);
        } catch (Exception $e) {
            echo $e->getMessage(), "\n";
        }
    }
    exit;
}

while ($transfer = (int) fgets(STDIN)) {
    useTenant($db, 'acme');
    try {
        DB::transaction(function () use ($transfer) {
            foreach ([1 => -$transfer, 2 => $transfer] as $id => $cents) {
                $account = Account::findOrFail($id);
                $account->balance += $cents;
                $account->save();
                $account->entries()->create(['transfer' => $transfer, 'cents' => $cents]);
            }
        }, 5);
        echo "ok\n";
    } catch (PDOException $e) {
        echo $e->getMessage(), "\n";
    }
}
