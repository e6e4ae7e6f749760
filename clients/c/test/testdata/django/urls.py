from books.models import Account, Entry, Invoice
from django.contrib import admin
from django.db import transaction
from django.http import HttpResponse
from django.urls import path

admin.site.register(Invoice, date_hierarchy="sent_at", search_fields=["code"])
admin.site.register(Account)


@transaction.atomic
def transfer(request, number):
    for account_id, cents in (1, -number), (2, number):
        account = Account.objects.get(id=account_id)
        account.balance += cents
        account.save()
        Entry.objects.create(transfer=number, account=account, cents=cents)
    return HttpResponse("ok")


urlpatterns = [path("admin/", admin.site.urls), path("transfer/<int:number>", transfer)]
